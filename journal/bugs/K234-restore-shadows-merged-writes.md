# K234: A restore before a merge hides the returning copy's later updates

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_update_after_restored_backup_is_exported`

## Symptom

A recovery loses a keyspace, and the operator restores its backup. A node returns with updates and deletes that were
acknowledged after that backup. The merge says "lose no write" and succeeds, but the updated rows have the backup's values,
and a deleted row exists (RECOVER.3). No table holds the updates.

## Cause

Restored cells get versions of the restore's time (`choose_row_version` in `src/server/admin/restore.cc`). `can_move_rows`
(`src/catalog/history_merge.cc`) takes the restored table for one that the application created again, and moves the returning
rows into it, where they lose.

## Fix

No rows move into a keyspace that has been restored since the recovery, which its restore mark shows. The returning table becomes
`NAME_recovered`, with its updates and deletes, and the command says so. Restoring cells with their original versions was rejected:
backups do not hold them.

## Evidence

The updates were lost in 4 of 4 runs before the fix. The test passes with it.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
