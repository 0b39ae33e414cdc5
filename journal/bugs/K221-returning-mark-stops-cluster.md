# K221: After a recovery from an old image, the absent node's return stops all recovered shards

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_return_after_image_recovery.py::test_returning_node_does_not_end_recovered_quorums`

## Symptom

The cluster accepted writes after a recovery from an old image. The absent node then started, and all 256 shards had no
quorum until the next `recover` (RECOVER.2). After a recovery from a copy that only lagged, they keep it.

## Cause

The returning node remembers a log position that the image lacks. `PeerTracker::check_own_disk`
(`src/replication/replica/peer_tracker.cc:77`) accepts that mark although the recovery has fenced its sender, and makes
every recovered replica of that disk outdated.

## Fix

After a recovery that may lack writes, a replica's marks are stored under its disk id plus the recovery's generation
(`Status.mark_id_offset`). The lost history's marks stay under the plain id, where they still expose the disk's other replicas.

Ignoring the mark of a fenced sender was rejected: the sender keeps that mark, and presents it again as soon as one of its shards
is merged or rebuilt.

## Cost

One optional field in a status, and up to two more marks in a checkpoint. A node that returns on release 0.4 ignores the offset, and
still ends the quorum until it is upgraded and merged.

## Evidence

The test failed in 10 of 10 runs before the fix, and passes with it. `test_image_of_recovered_disk_is_detected` shows that marks
still expose a later image.
