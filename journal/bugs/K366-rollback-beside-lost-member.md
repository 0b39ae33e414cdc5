# K366: An offered rollback to 0.3 deletes the unmerged writes of a lost member

- **State:** fixed
- **Found by:** a model tester of the driver and recovery fixes
- **Test:** `tests/regression/recovery/test_rollback_after_recovery.py`

## Symptom

In format 2, node 4 is added and stores 134 rows. `recover` continues from an image from before the addition, and node 4 returns as a spare.
`status` prints "Healthy", and `upgrade status` prints "Rollback: possible". After all nodes have run 0.3, `recover` has nothing to merge, and
the rows are lost (P4.1, RECOVER.3). This is a remainder of K336.

## Cause

`get_rollback_blocker` (`src/server/admin/cluster_status.cc`) expects unmerged writes only on fenced active members. The recovery did not
know node 4, and so did not fence it.

## Fix

The status marks a node that has a conflicting copy, and a spare that has any copy (`has_unmerged_copies`). Before format 3, such a node
blocks a rollback.

A lost member that is down reports no copies, and the record does not distinguish it from an empty spare. It blocks neither a rollback nor
its removal. Blocking on every spare that is down was rejected, because a rollback may be what lets a node start.

## Cost

As in K336, a rollback to 0.4 in format 1 or 2 also waits for the merge.

## Evidence

It showed in every run. All rows were merged without the rollback, and after one to 0.4 (1 run each). Before the fixes of K336 and K350, the
rollback was offered too, and lost 3 of the rows (1 run).
The tests pass with the fix.

## Since release 0.6

A recovery that may lose writes first makes every running node [require format 5](../forked-catalogs.md), so release 0.5 refuses their
directories and connections. Releases 0.3 and 0.4 no longer share a cluster with this one.
