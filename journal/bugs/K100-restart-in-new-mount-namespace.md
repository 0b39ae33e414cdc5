# K100: A process restart in a new mount namespace counts as a power loss

- **State:** partly fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/durability/test_mount_namespace_restart.py`
- **Known issue:** If `/sys/fs` does not list the data volume by device, as it does for ext4 and XFS, a node that crashes under systemd or in a container may need both peers before it votes again.

## Symptom

With one region down, a node that was killed and started in a new mount namespace, as the service unit does, left all shards
without a quorum. That breaks P7.2.

## Cause

The boot record identified the directory by a hash that includes the mount id, which differs between namespaces.

## Fix

The boot record also stores a hash with the inode number of `/sys/fs/TYPE/DEVICE`, which is the same in all namespaces, and
new when the file system is unmounted everywhere and mounted again. Omitting the mount id was rejected: a volume's snapshot
has the same inode, and would be trusted after a remount. Without such an entry the node therefore still waits for both
peers.

No other evidence was found that a volume has stayed mounted: the kernel reuses the numbers of anonymous devices, mount peer groups and
`/proc/fs` inodes. Trusting the log position alone would accept a snapshot of a volume that has meanwhile run on another machine.

## Cost

The record in `/dev/shm` grows by 8 bytes, which release 0.4 does not map. Its other fields keep their meaning.

## Evidence

On ext4, the test failed without the fix and passes with it. XFS, a remount and systemd itself were not run. The reproduction
held in 3 of 3 runs.
