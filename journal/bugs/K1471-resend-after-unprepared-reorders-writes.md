# K1471: The resend after `Unprepared` reorders pipelined writes

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the fix of K1238
- **Test:** `tests/integration/test_recommended_settings.py::test_resend_after_unprepared_keeps_call_order`

## Symptom

Without a fault, the first of two pipelined writes won: in 6 of 12 pairs in Node.js, and 8 of 16 in Java.

## Cause

Since K1238's fix, a text is prepared on one node. Both drivers stamp the resend after `Unprepared` anew, and the manual stamped only idempotent calls.

## Fix

Every call is stamped once, at its start: by `StampingSession` in Java and `StampingClient` in Node.js. Python stamps a message once and resends it, and Rust's `execute_statement` already stamped all calls. gocql and Rust batches stamp each attempt, so the manual requires an explicit timestamp there; no test pipelines them.
A timestamp does not mark a call idempotent, so no driver resends more than before, and the generators repeat none within a process. Further tests count pipelined equal increments and conditional appends.
Rejected: preparing on all nodes again, which restores K1238 and leaves the same reordering after a node's restart.

## Cost

The time to connect and prepare counts towards a call's age. A resend that is late and conflicts with a later call gets `WriteTimeout` without effect.
