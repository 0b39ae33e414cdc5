# K107: The backup command of release 0.3 loops on a newer node

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/upgrade/test_backup_releases.py`

## Symptom

With a partition above 8 MiB, the command never ended and filled the disk (P4.3).

## Cause

It drops the unknown field `record_cursor`, so the node started the partition again.

## Fix

For that command the node also puts the cursor into `resume_position`, which it returns.

## Evidence

The test failed without the fix and passes with it. Each reproduction held in 3 of 3 runs.

Release 0.6 serves only the commands of 0.5 and later, so the workaround and its test are deleted.
