# K73: Imported rows cannot be read or deleted by key

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/differential/test_migration.py::test_keys_with_unsorted_maps_can_be_read_and_deleted`, `tests/differential/test_migration.py::test_copy_refuses_keys_that_differ_only_in_map_order`

## Symptom

Cassandra keeps a map inside a key in the order in which it was bound. After an import with "0 differ", no statement
finds or deletes those rows and elements (IMPORT.1, IMPORT.3).

## Cause

Statements sort the sets and maps in keys. The import and its comparison did not.

## Fix

Clustering keys and element keys are normalized. That changes their order, so the command sorts each partition of such a
table, and fails if two keys become equal. It also compares each row's token with the source's. It had checked only the
token range, which misses a changed partition key that stays in its shard.

## Cost

The command holds a whole partition of such a table in memory. Rows that release 0.4 imported keep their keys: truncate
the table and import it again.

## Evidence

The tests failed without the fix and pass with it. The reproduction held in 3 of 3 runs. The tests need Cassandra, and
run in `make differential-test`.
