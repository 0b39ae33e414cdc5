# K1581: Two nodes that each started once without their volumes leave their common shards without a quorum

- **State:** impossible
- **Found by:** a tester (a model)
- **Test:** `MissingVolumesTest.ShardContinuesIfNoWriteIsMissing` in `tests/simulation/blocked_shard_test.cc`, expected to fail

## Symptom

Two of six nodes started on empty mount points, one after the other, and later on their volumes. Their 64 common shards had no quorum until `recover`. If both start without their volumes at the same time, neither can rebuild those shards, which heal by themselves.

## Cause

Each empty directory was rebuilt, and replaced its volume's copy. Hiding both directories again is the loss of two current disks.

## Fix

None is possible after the fact: the two hidden directories may have acknowledged writes without the third replica, and the remaining disks do not show that. `MissingVolumesTest.ShardWaitsIfTheReplacedDisksAcknowledgedWrite` is that run.

The systemd unit now requires the mount of the data directory, which prevents the accident for a volume in `/etc/fstab`. It was not run under systemd.

## Cost

None.
