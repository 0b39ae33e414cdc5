# K209: The keyspace of an abandoned restore has no table quota

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_abandoned_restore.py::test_opened_keyspace_keeps_its_table_quota`

## Symptom

After an interrupted restore and the documented `ALTER KEYSPACE`, a keyspace with `max_tables = 1` accepts a second
table (QUOTA.1). So does the restored copy of a backup that was taken, without a warning, of the unfinished keyspace.

## Cause

`SchemaRestorer::set_phase` replaces the quota of a loading keyspace with `UINT32_MAX`, and only the end of the restore
resets it.

## Fix

A loading keyspace has its real quota, and the catalog exempts restored table definitions from it.

## Cost

A node of release 0.4 has no exemption, so it refuses the tables above the quota when the command of 0.5 restores them.
The command of 0.4 still lifts the quota.

## Evidence

The test failed in 3 of 3 runs, and passed when the restore was completed first.

The test passes with the fix.
