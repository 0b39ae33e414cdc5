# K1623: An export does not notice that the end of a crashed node's log was erased

- **State:** partly fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/recovery/test_incomplete_export.py`

## Symptom

After `SIGKILL`, the end of the log is overwritten with zeros. The export has 2,862 of 3,000 rows and no warning, and `inspect --verify-log` exits with 0.
After `SIGTERM`, both refuse the directory.

## Cause

In the directory alone, an erased end looks like an earlier crash. `serve` detects it from its boot record in `/dev/shm`, or from its peers. The export has neither.

## Fix

The export reads the boot records of its cluster, and selects them by the disk id. If one names a position that the log lacks, the export warns that it lacks the latest writes; that also exposes an older copy of the directory.
If the log extends beyond its stamp, as after a crash, and no record is of that boot, it warns that an erased end cannot be ruled out. `restore` repeats both.

A tester (a model) found that the first version was silent once the node had started again, as the runbook has it. The export now also warns for the shards that the record's `lost_tail_position` still concerns.

## What remains

If the node starts on the erased log, stops cleanly, and its machine reboots, no evidence is left; `test_export_after_a_start_reports_erased_end_of_log[True]` is expected to fail.
The directory would have to store the loss. Without a boot record, an erasure from exactly the stamp's position also passes, and so does an older copy on which the node has started.

## Cost

The export of a crashed node after a reboot, or on another machine, always has the second warning. `inspect --verify-log` still checks only the directory.
