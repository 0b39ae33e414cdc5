# K377: A concurrent CREATE skips the wait of a DROP that overtakes a TRUNCATE

- **State:** fixed
- **Found by:** a model tester of the last fixes
- **Test:** `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_drop_beside_truncate_and_create`, and `DelayedChangeTest.DropDoesNotOvertakeATruncationBeforeItsOwnTime` in `tests/unit/catalog/delayed_change_test.cc`

## Symptom

A `DROP TABLE` starts about 0.2 s after a `TRUNCATE`, and another connection creates the table 20 ms later. A delayed insert from before the
`DROP` is in the new table (P9.6). This is a remainder of K368.

## Cause

By a reading of the code, `create_table` (`catalog/table_operations.cc`) finishes the drop without the wait of `finish_removal`.

## Fix

No removal is decided before its [removal time](../removal-time.md), so whoever finishes it needs no wait. The dropped table keeps that
time, and the re-created one starts no earlier.

## Evidence

With a lead of 150 ms, the insert survived in 6 of 30 trials. Without the `TRUNCATE`, it did in 0 of 30.
