# K20: A merge restores deleted rows

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_rows.py`
- **Known issue:** If `recover` continues from an old disk image or merges one, rows return whose tombstones the newer copy has purged. The command warns of it. Delete them again.

## Symptom

Rows were deleted and their tombstones purged. A recovery continued from an older image, and the rows stayed after the
current copy was merged (RECOVER.3).

## Cause

The merge is a union. A record that the newer copy lacks, and that is older than its purge horizon, is not treated as
deleted.

## Fix

None was implemented. The newer copy could write a tombstone for each cell that it lacks below its closed timestamp. But
imports, restores and merges add cells with old versions after a recovery, which that rule would delete.
