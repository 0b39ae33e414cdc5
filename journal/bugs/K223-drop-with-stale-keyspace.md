# K223: `DROP TABLE IF EXISTS` succeeds without dropping a table of a re-created keyspace

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_drop_with_stale_keyspace.py::test_acknowledged_drop_removes_table_of_recreated_keyspace`

## Symptom

A node is cut off while a keyspace and its table are dropped and created again. It receives `DROP TABLE IF EXISTS` just before
the partition heals, and answers with success. `QUORUM` reads still return the table's rows (P3.7, P11.1).

## Cause

`DropTable` in `cql/schema/schema_executor.cc` takes the keyspace's id from the cache, and `run_change` repeats it with a strong
read only after `NotFound`. With `IF EXISTS`, `edit_removed_table` in `catalog/table_operations.cc` converts the `NotFound` for the
outdated id into the result `false`, so the statement is not repeated.

## Evidence

The table remained in 5 of 5 runs. It was dropped in 2 of 2 runs of each control: without the partition, without `IF EXISTS`, with the
statement sent after the partition had healed, and on release 0.4.

## Fix

`drop_table` yields `NotFound` if the keyspace exists with another id, so the statement is authorized and run again with a strong read.
The test failed without the fix and passes with it. The other statements that use a cached keyspace already yield `NotFound`.
