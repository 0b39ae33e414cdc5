# K272: A Node.js client writes with a wrong type after a table regains its original types

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/prepared_statements/test_prepared_after_type_reversal.py`, `tests/integration/test_prepared_statements.py::test_nodejs_driver_gets_no_metadata_of_another_id`

## Symptom

A client has prepared an `INSERT` into an `int` column. The table is re-created with `float`, and one execution fails as
documented. The table is then re-created with `int`, as in the rollback of a migration. Every later write of 7 is
acknowledged and stores 1088421888, the bits of the float. DRIVER.3 says that a prepared statement never uses wrong
types.

## Cause

After `Unprepared`, the driver adopts the new metadata but keeps the old id (`info.meta = result.meta` in
`request-execution.js`). `compute_prepared_id` (`src/cql/session/compiled_statement.cc`) depends only on the text and
the types, so the old id becomes valid again. `load_prepared_statement` (`statement_store.cc`) keeps the text in
`statement_sources` after an id mismatch, and compiles it again without `Unprepared`. Nodes that never refused the id
also still accept it.

## Evidence

The test failed in 2 of 2 runs, and passed with `int` in all three definitions. Without an execution against the
intermediate table, the value is 7. Cassandra 5 stores 7 with the same script.

## Fix

The Node.js driver no longer receives the metadata of another id. A node that has the statement's text answers a changed id with `Invalid`
at once. Any other node answers `Unprepared`, and refuses the `PREPARE` that follows on that connection if it yields another id. Ids are
unchanged.

The test passes with the fix. With 200 concurrent statements and batches on three nodes, and four changes of type, only 7 was stored, with
and without `prepareOnAllHosts`.

## Cost

A connection can get the error once more after the original types have returned. Nodes of release 0.4 still send the other metadata.
