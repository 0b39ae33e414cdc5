# K370: Before finalization, a connection's third concurrent conditional list edit times out

- **State:** fixed
- **Found by:** a model tester of recent fixes
- **Test:** `tests/regression/pipelining/test_concurrent_conditional_edits.py`

## Symptom

All nodes run this release in format 3, on the reference WAN and without a fault. One connection sends
`SET l[0] = 5, s = ? ... IF v = 1` for three rows of a partition, where `s` is static. The third gets `WriteTimeout`.
Of 16 such statements, 14 do (P1.6, P9.4).

## Cause

Since the fix of [K359](K359-retried-list-edit-is-overtaken.md), each edit waits for its predecessor, and then runs `read_lists` and `check_order` again
(`cql/query/conditional_execution.cc`). It is late by then. Before format 4, `rule_out_overwrites` takes the ballot of the connection's
own earlier statement for a later write, so the mutation is withheld.

## Fix

Release 0.6 never runs in format 3, and the branch is deleted: an edit whose first read was timely leaves the check of its order to the proposer.
The test now runs in format 4, the one before finalization.

## Evidence

It showed in 8 of 8 trials with three statements, and in 8 of 8 with 16. Before the fix of K359, all statements of those 16 trials
were applied. In format 4, all three were applied in 8 of 8, and 5 to 8 of 16 got `Overloaded`, which is the recorded cost of K359.
The test failed in 10 of 10 runs.
