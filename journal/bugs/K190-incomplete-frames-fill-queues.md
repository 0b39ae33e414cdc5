# K190: Two incomplete frames still make other tenants' pipelined writes fail

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tenant_isolation/test_shared_budgets.py::test_incomplete_frames_leave_queue_memory_for_other_tenants`

## Symptom

On a node with 512 MiB, two connections of one tenant stop after 12 MB of a frame. Of another tenant's 500 pipelined writes
of 1 KB, 387 get `Overloaded` at once (P8.3, P13.3).

## Cause

The fix of K93 gave tenants a share in `may_grow_frame`, but not in `may_grow_queue`
(`src/cql/scheduling/admission_control.cc:184`), which counts the same input. By the code, one byte every 15 s also restarts
the timeout of a stalled frame.

## Fix

Queues and frames share one rule: a tenant with at most half of the request size limit in input has room beyond all that one
other tenant can hold. Other tenants' incomplete frames no longer make a connection's input paced. A frame that trickles
in still keeps its memory, within its tenant's share.

## Evidence

It repeated in 3 of 3 runs, and on release 0.4. Before the incomplete frames, the same writes succeeded.

The test passes with the fix.
