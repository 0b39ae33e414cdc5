# K21: A lost disk and a peer after a power loss wait for each other

- **State:** impossible
- **Found by:** a fault test
- **Test:** `tests/upgrade/test_mixed_recovery.py`, `tests/regression/durability/test_lost_disk_after_power_loss.py`
- **Known issue:** After a power loss, a replica whose peer has lost its disk waits, and the shard has no quorum although two copies are intact. Run `tidemark recover`, which loses nothing here.

## Symptom

The shard had no quorum, and `recover` refused while any node ran release 0.3.

## Cause

After a power loss, nothing proves that a disk is not an old copy, so its replica needs both peers (P7). The empty disk needs
both peers too.

## Fix

`recover` confirms the waiting disks beside nodes of earlier releases.

The wait cannot be removed. In these two runs, nodes A and B have the same disks and receive the same messages:

1. A loses power, and C loses its disk.
2. A is imaged. Behind a partition from B, A and C acknowledge a write. A is then restored from the image, and C starts without its volume.

In the second run, A and B would serve stale `QUORUM` reads, which breaks P7.1. Only the operator can tell the runs apart, and
`recover` asks for that. A witness in A's region does not help, because a write does not wait for one.
