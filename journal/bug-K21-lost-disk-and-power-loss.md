# K21: A lost disk and a peer after a power loss wait for each other

- **State:** partly fixed
- **Found by:** a fault test
- **Test:** `tests/upgrade/test_mixed_recovery.py`, `tests/regression/test_lost_disk_after_power_loss.py`
- **Known issue:** After a power loss, a replica whose peer has lost its disk waits, and the shard has no quorum although two copies are intact. Run `tidemark recover`, which loses nothing here.

## Symptom

The shard had no quorum, and `recover` refused while any node ran release 0.3.

## Cause

After a power loss, nothing proves that a disk is not an old copy, so its replica needs both peers (P7). The empty disk needs
both peers too.

## Fix

`recover` confirms the waiting disks beside nodes of earlier releases.

The wait remains. The nodes see the same if the waiting disk is an old image, and the empty node's volume, with the only copy
of later writes, is merely unmounted. Voting would then serve stale `QUORUM` reads.
