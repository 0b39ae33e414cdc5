# F41: An interrupted `restore --at` cannot be repeated after `ALTER TABLE ADD`

- **State:** fixed
- **Found by:** a tester (a model) of release 0.6
- **Test:** `tests/regression/backup/test_archive_beside_changes.py::test_interrupted_restore_is_repeated_after_new_columns`

## Symptom

The repeated command failed with "differs from the backup's", and the copy took no writes.

## Cause

An archive has a table's latest descriptor, which had gained a column since the first run created the copy.

## Fix

For a table that changed after the time of the restore, the repetition omits the columns that the copy lacks or whose types its keyspace lacks, and their indexes.
They were added after the first run, so no restored row has a value in them. Any other difference is still refused.

## Cost

None.
