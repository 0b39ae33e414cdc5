# K780: a delayed index statement undoes a later one that changed nothing

- **State:** fixed
- **Found by:** an independent check of P9, before any release had indexes
- **Test:** `tests/regression/tables/test_delayed_index_statements.py`

## Symptom

A `DROP INDEX` that was delayed by 600 ms removed the index after a later `CREATE INDEX IF NOT EXISTS` had been acknowledged. A delayed
`CREATE INDEX` created it after a later `DROP INDEX IF EXISTS` had found none.

## Cause

Neither later statement recorded its start. I had judged that harmless, because an index changes no result. It does decide whether a query is accepted.

## Fix

`CREATE INDEX IF NOT EXISTS` records its start for all indexes of the table that has the name or the definition. `DROP INDEX` names no table, so it
records its start in the keyspace, which `CREATE INDEX` checks, and then settles the open proposals of the tables, as `DROP TYPE` does.

## Evidence

All four cases of the test failed before the fix.
