# K263: A DROP overtakes the CREATE of a wide table, and a condition overtakes a TRUNCATE

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/pipelining/test_pipelined_schema_changes.py`

## Symptom

One connection sends a `CREATE TABLE` with 800 columns and then `DROP TABLE IF EXISTS`. Both succeed, and the table exists (P9.4).

One connection sends `TRUNCATE` and then `INSERT ... IF NOT EXISTS`. The insert answers "not applied" with the truncated row, and
the table ends empty.

## Cause

`SchemaSequencer` learns of a change only in `execute_statement` (`cql/session/statement_handler.cc`). A worker thread parses a
text above `kMaxLoopTextBytes`, and later requests pass it meanwhile. `SchemaSequencer::try_start_write` holds a write only for a
change of the default TTL.

## Fix

While a worker parses a text that does not start with a DML keyword, the connection's later changes and writes wait. A write also waits
for a `TRUNCATE` or `DROP` of its table or keyspace.

## Cost

A conditional write directly behind a `TRUNCATE` precedes the new generation. It gets `WriteTimeout` without effect, unless the emptied
table refutes it.

## Evidence

The first case showed in 4 of 4 trials, and in 0 of 4 with 300 columns. The second showed in 5 of 5. Release 0.4 shows both.

The tests fail without the fix and pass with it.
