# K209: The keyspace of an abandoned restore has no table quota

- **State:** open, not reached
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_abandoned_restore.py::test_opened_keyspace_keeps_its_table_quota`
- **Known issue:** A keyspace whose unfinished restore is ended with `ALTER KEYSPACE ... WITH replication`, or that was backed up in that state, has no limit on its tables. Set `max_tables` again.

## Symptom

After an interrupted restore and the documented `ALTER KEYSPACE`, a keyspace with `max_tables = 1` accepts a second
table (QUOTA.1). So does the restored copy of a backup that was taken, without a warning, of the unfinished keyspace.

## Cause

`SchemaRestorer::set_phase` replaces the quota of a loading keyspace with `UINT32_MAX`, and only the end of the restore
resets it.

## Evidence

The test failed in 3 of 3 runs, and passed when the restore was completed first.
