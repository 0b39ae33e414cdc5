# K290: An imported row whose key has a `time` of 24:00 cannot be read or deleted by key

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/differential/test_migration.py::test_imported_time_key_can_be_deleted`

## Symptom

Cassandra accepts any eight bytes as a bound `time`, such as 24 hours for the end of a day. The import copies such a
clustering key and reports "0 differ". A `SELECT` or `DELETE` with that key then gets `Invalid`: "A time must be within
one day". `docs/cql.md` does not list the difference (CQL.1). A frozen list with a null element is likewise accepted by
Cassandra, imported, and refused when bound.

## Cause

`validate_value` (`src/cql/types/value.cc`) is stricter than Cassandra, and `SourceTable::append_rows`
(`src/cli/import/source_table.cc`) does not call it.

## Fix

`check_key` validates every key column of the source as a statement would, and fails the copy with the table, token and column.
The operator must give such rows other keys. The test failed without the fix, and passes with it.

## Evidence

It showed in 2 of 2 runs with Cassandra 5. With 23:59:59, the test passed.
