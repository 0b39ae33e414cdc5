# K221: After a recovery from an old image, the absent node's return stops all recovered shards

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_return_after_image_recovery.py::test_returning_node_does_not_end_recovered_quorums`
- **Known issue:** After `recover` has continued from an old disk image, the return of an absent node ends the quorum of those shards. Run `tidemark recover` again at once; it merges the copies.

## Symptom

The cluster accepted writes after a recovery from an old image. The absent node then started, and all 256 shards had no
quorum until the next `recover` (RECOVER.2). After a recovery from a copy that only lagged, they keep it.

## Cause

The returning node remembers a log position that the image lacks. `PeerTracker::check_own_disk`
(`src/replication/replica/peer_tracker.cc:77`) accepts that mark although the recovery has fenced its sender, and makes
every recovered replica of that disk outdated.

## Evidence

The promise was broken in 10 of 10 runs.
It held in the control: a lagging copy instead of an image.
