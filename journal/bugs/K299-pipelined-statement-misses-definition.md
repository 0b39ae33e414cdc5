# K299: A pipelined statement misses the definition that precedes it

- **State:** fixed
- **Found by:** a model tester, as a lead
- **Test:** `tests/regression/pipelining/test_pipelined_schema_changes.py::test_statement_is_valid_after_pipelined_change`

## Symptom

One connection sends `CREATE TYPE` and then a `CREATE TABLE` that uses it, which gets "Unknown type" (P9.4). An `INSERT` behind
`CREATE TABLE`, and a `DROP TYPE` behind the drop of its last table, are refused likewise.

## Cause

`SchemaSequencer` related only the changes of one object or its keyspace, and a query was compiled before it reached the sequencer.

## Fix

A definition waits for the creation or drop of each type that it names. A `QUERY` message with DML, or a `DROP TYPE`, that is invalid beside
earlier unanswered changes runs once more after their answers. `PREPARE` and the unprepared entries of a `BATCH` message do not.

## Cost

Such an error is reported only after those answers.

## Evidence

All three cases fail without the fix and pass with it.
