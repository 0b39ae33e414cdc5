# K374: `node remove` of a running lost member silently gives up its unmerged writes

- **State:** fixed
- **Found by:** a model tester of the driver and recovery fixes
- **Test:** `tests/regression/recovery/test_return_with_lost_moves.py`

## Symptom

A recovery loses the addition of node 4, which holds the only copy of 134 rows. When it returns, `status` shows a healthy cluster and a spare
without replicas. `node remove 4` succeeds, and `recover` then has nothing to merge (RECOVER.3, MEMBER.4). This is a regression from the fix of
K349 and K350.

## Cause

`merge_member` (`src/cluster/record_merge.cc`) restores the node as a spare, whose removal waits for no move. Nothing checks its unassigned copies.

## Fix

`node remove` and `node replace` refuse a running spare that still has a copy, which the status reports since
[K366](K366-rollback-beside-lost-member.md). The commands of earlier releases lack this check.

## Cost

To give up a spare's copies, the operator stops it first.

## Evidence

It showed in every run. Without the removal, all rows were merged. Before that fix, the removal waited, and all rows were merged (1 run).
With the fix, the removal was refused before the merge and accepted after it in 12 of 12 runs.

## Since release 0.6

[Membership is never merged](../forked-catalogs.md). A node whose addition is lost exits and keeps its directory, which can be exported. The refusal remains for a known spare that was the target of lost moves.
