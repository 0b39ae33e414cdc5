# K194: A backup holds a late write without the partition's earlier write

- **State:** partly fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_snapshot_beside_paused_node.py::test_partition_holds_the_writes_before_a_late_write`
- **Known issue:** Beside a paused node, a backup can hold the write of a client whose clock is behind, but not an earlier logged batch to the same partition, or writes around that batch. All were made during the snapshot. Run NTP on clients.

## Symptom

Two clients alternately insert rows into one partition, each after the other's acknowledgement. One clock is 0.5 s
behind, and a node pauses during the snapshot. The restored partition has the rows 0 to 9 and 11, but not 10 (BACKUP.3).

## Cause

`NodeSnapshot::list_batches` keeps the recorded writes with versions up to `max_version_micros`, assuming that a write
has a higher version than all that were acknowledged before it. A late write without a conflict is logged with the
version of its timestamp.

## Fix

A kept write raises the cut of its partition to the versions that the replica applied before it. Open: a partition with
a part of a logged batch above the cut, which the snapshot must omit. The late write would have to be omitted too, but a
replica cannot tell it from a timely one. Coordinators would have to report the late writes that they release after the
cut; that was not built.

## Evidence

The test failed in 3 of 3 runs. It passed without the pause, and also with correct clocks.

With the fix, the case without batches passes, and the new case with batches fails as expected.
