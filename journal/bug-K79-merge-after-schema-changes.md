# K79: A merge after schema changes erases rows and undoes role changes

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_tables.py`, `tests/regression/test_recovery_of_roles.py`
- **Known issue:** If schemas or roles changed on either side of a recovery, merging the returning copy can erase rows, hide tables, swap columns, and restore an old password or grant. Take a backup before the merge.

## Symptom

After a merge, a lost `TRUNCATE` erased all later rows, a table or keyspace that both sides had created lost the rows of one
side or vanished, two added columns became one, and a replaced password and a revoked grant worked again (RECOVER.3, P8.4).

## Cause

The merge treated descriptors and fences as plain rows. A descriptor's version is its revision, a fence has none, and both
sides used the same revisions, generations and column ids.
