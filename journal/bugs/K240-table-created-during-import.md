# K240: An import ends without comparing a table that was created during the copy

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/imports/test_table_created_during_import.py`

## Symptom

A table is created on both sides during the copy, and a row reaches only the source. The command exits with 0 (IMPORT.3).
docs/migrating-from-cassandra.md says that a table created after `begin` is compared.

## Cause

`open_source` (`src/cli/import/keyspace_import.cc`) lists the tables once. The final check that
[K170](K170-alter-type-during-import.md) added to `compare_tables` covers only those tables' columns.

## Fix

After the comparison, `copy` and `compare` list the source's tables again and compare the new ones, until none is left. A
table that only the source has fails the command.

## Evidence

The test failed in 2 of 2 runs. With the table created between `begin` and `copy`, it passed in 2 of 2. It passes with the fix.
