# K263: A DROP overtakes the CREATE of a wide table, and a condition overtakes a TRUNCATE

- **State:** open, not reached
- **Found by:** a model tester of request order
- **Test:** `tests/regression/test_pipelined_schema_changes.py`
- **Known issue:** A schema statement above 16 KiB can be overtaken by the next one of its connection, and a condition can see the rows of an unanswered `TRUNCATE`. Await such statements.

## Symptom

One connection sends a `CREATE TABLE` with 800 columns and then `DROP TABLE IF EXISTS`. Both succeed, and the table exists (P9.4).

One connection sends `TRUNCATE` and then `INSERT ... IF NOT EXISTS`. The insert answers "not applied" with the truncated row, and
the table ends empty.

## Cause

`SchemaSequencer` learns of a change only in `execute_statement` (`cql/session/statement_handler.cc`). A worker thread parses a
text above `kMaxLoopTextBytes`, and later requests pass it meanwhile. `SchemaSequencer::try_start_write` holds a write only for a
change of the default TTL.

## Evidence

The first case showed in 4 of 4 trials, and in 0 of 4 with 300 columns. The second showed in 5 of 5. Release 0.4 shows both.
