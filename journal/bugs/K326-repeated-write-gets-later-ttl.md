# K326: A write gets the default TTL that its connection sets after it

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/tables/test_write_before_default_ttl.py`

## Symptom

One connection sends `CREATE TABLE` or `ALTER TABLE ... ADD`, an `INSERT` that needs it, and then
`ALTER TABLE ... WITH default_time_to_live`. All succeed, and the inserted row has the TTL, although P9.4 makes it permanent.

## Cause

Since the fix of [K299](K299-pipelined-statement-misses-definition.md), `repeat_after_changes`
(`cql/session/statement_handler.cc`) holds the write until all earlier changes are answered. `SchemaSequencer` does not hold later
changes behind that write, so they overtake it. Before that fix, the write got `Invalid`.

## Fix

A change of the default TTL waits for the answers to its connection's earlier writes to that table, whatever delays them
(`ListSequencer::try_start_table_change`). A statement declares its tables even if it cannot be compiled yet.

## Cost

The change gets `WriteTimeout` if those writes make it 1.5 s old.

## Evidence

With only these three statements, it showed in 1 of 4 trials on the reference WAN. Behind a `TRUNCATE` of another table,
it showed in 5 of 5. When each statement was awaited, it showed in 0 of 3.
