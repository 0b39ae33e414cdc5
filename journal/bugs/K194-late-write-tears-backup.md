# K194: A backup holds a late write without the partition's earlier write

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/convergence/test_snapshot_beside_paused_node.py::test_partition_holds_the_writes_before_a_late_write`

## Symptom

Two clients alternately insert rows into one partition, each after the other's acknowledgement. One clock is 0.5 s
behind, and a node pauses during the snapshot. The restored partition has the rows 0 to 9 and 11, but not 10 (BACKUP.3).

## Cause

`NodeSnapshot::list_batches` keeps the recorded writes with versions up to `max_version_micros`, assuming that a write
has a higher version than all that were acknowledged before it. A late write without a conflict is logged with the
version of its timestamp.

## Fix

A first fix raised the cut of a partition to the versions that the replica had applied before a kept write. It failed for a
partition with a part of a logged batch above the cut, which the snapshot must omit.

The cut is now a time after all pins, and the snapshot omits every write that started after it. A replica cannot tell a
late write from a timely one, so a further step, `LIST_LATE_WRITES`, collects from the coordinators the versions below the cut
whose requests arrived after it. A late write is acknowledged only once the cluster time has passed the upper bound on its arrival,
so whatever follows an omitted write is omitted too.

A coordinator may not report, because it is paused or has no current replica. If one of its writes reached a replica after the cut,
and after the version of an omitted write of that partition, the replica leaves the snapshot (`select_cut_mutations`). If no
replica of a shard remains, the command takes another snapshot.

## Cost

One more admin round trip for each snapshot. A late write can wait for the clock's uncertainty, which its strong read normally
covers. A backup fails if such unreported writes disturb every attempt of its retry period.

## Evidence

The test failed in 3 of 3 runs. It passed without the pause, and also with correct clocks.

The case with batches failed with the first fix. Both cases pass with the second. The rule for unreported writes has only a
unit test, `CutOmitsReportedLateWriteAndRejectsUnreportedOne`.
