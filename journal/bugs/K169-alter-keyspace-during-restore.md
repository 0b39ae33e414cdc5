# K169: A restore ignores an `ALTER KEYSPACE` that runs meanwhile

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `tests/regression/backup/test_repeated_restore.py::test_restore_keeps_table_quota_that_was_set_meanwhile`, `tests/regression/backup/test_repeated_restore.py::test_restore_fails_once_alter_keyspace_has_opened_its_keyspace`

## Symptom

The restore replaced an acknowledged table quota. A new `replication` option removed the restore's mark, and the restore
went on regardless (BACKUP.10).

## Cause

A phase change replaced all options with the command's copy, and nothing checked the mark.

## Fix

A phase change edits only the mark, and the table quota if it is still the restore's own. A restore fails once a loading
keyspace has lost its mark. Later marks survive the statement, and clients cannot set one.

## Evidence

The tests failed without the fix and pass with it.
