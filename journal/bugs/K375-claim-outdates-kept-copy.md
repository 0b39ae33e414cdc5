# K375: After a recovery, two empty replicas wait for each other

- **State:** fixed
- **Found by:** a failure of `test_targets_of_lost_moves_serve_no_stale_reads[3]` on a loaded machine
- **Test:** `tests/simulation/unassigned_copy_test.cc`

## Symptom

`recover` merged the targets of lost moves, and timed out with "13 shards are still being copied". Two joining replicas of each shard
awaited each other, so the shards had no quorum (RECOVER.2). The next `recover` ended in the same state. No complete copy was deleted
before two others held its entries.

## Cause

A recovery can keep a copy on a node other than the assigned one. `Join::advance_claim` counted that copy as one of the two sources
that a claim needs, as it does in a move. Without a move there is no handover: the claim makes the kept copy outdated at once, and the
rebuild needs both peers. If a peer was empty too, or claimed at the same time, one voting replica remained, and neither rebuild could
finish. Release 0.4 has the same condition.

## Fix

Outside a move, the assigned node claims the region of a kept copy only once both peers can serve its rebuild
(`Join::is_kept_copy_needed`). If several regions have such copies, the lowest claims first. The others wait for at most
`handover_timeout` per lower region, because its assigned node may be down.

## Cost

Such a rebuild can start 5 s later, or 10 s with three such copies. No format changes.

As with any rebuild, the loss of a second copy before it ends needs another `recover`. A restored image that the merge exposes as an
old disk is such a loss. The running command then ends at its timeout.

## Evidence

Two of the three simulation tests failed before the fix with the same replica phases; the third covers the limit of the new wait.
On real processes, two joining replicas awaited each other in 2 of 4 runs of the cluster test before the fix, and in 0 of 12 with it.
In one of those 12, the image was exposed during two rebuilds, and the second `recover` succeeded.
