# K1400: A batch with a backdated deletion counts as the successor of a late delete

- **State:** fixed; never released
- **Found by:** a tester (a model) of the [successor watch](../silent-node.md)
- **Test:** `SuccessorWatchesTest.BatchWithABackdatedDeletionIsNoSuccessor`

## Symptom

Beside a paused home replica, a client whose clock was 300 ms behind deleted a partition with an acknowledged row. A batch followed that deleted the partition `USING TIMESTAMP`
below that row, and inserted another. The late delete was acknowledged and the row remained, in 20 of 20 trials (P6.1).

## Cause

A watch sees only the candidate, and not the stored rows. The backdated deletion covered the late one, and the concurrent row lay above both.

## Fix

Only an entry whose changes all have one version can be reported. The tester's script now gets 20 refusals, as on a healthy cluster.

## Cost

A successor with `USING TIMESTAMP` is found only by the search.
