# K156: One keyspace at the size limit of a definition makes the restore of the whole cluster fail

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_restore_of_full_keyspace.py::test_keyspace_at_definition_size_limit_does_not_prevent_restore`

## Symptom

A tenant creates types until `CREATE TYPE` is refused for the limit of 1 MiB. The backup succeeds. Every restore of the
cluster then fails with "the definition would take 1048628 bytes", before it has written a row of any tenant. This
breaks BACKUP.9 and BACKUP.11.

## Cause

`SchemaRestorer::set_phase` (`src/cli/backup/schema_restorer.cc`) adds the phase entry and `max_table_count` to the
keyspace's options, about 70 bytes, which exceeds `kMaxValueBytes` (`src/catalog/paxos/register_update.cc:23`). A margin
for new statements, as for K135, would not help existing keyspaces and backups.

## Fix

The register now takes 16 KiB more than a statement may define, as for K135.

## Evidence

The test failed in 2 of 2 runs, as did a draft. With only the large types, it passed in 2 of 2.
It passes with the fix.
