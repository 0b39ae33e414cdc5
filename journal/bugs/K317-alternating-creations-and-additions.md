# K317: Alternating creations and additions of one connection time out

- **State:** fixed
- **Found by:** a model tester, as a lead
- **Test:** `tests/regression/pipelining/test_pipelined_schema_changes.py::test_alternating_creations_and_additions_succeed`

## Symptom

On the reference WAN, one connection alternates `CREATE TABLE IF NOT EXISTS` and `ADD IF NOT EXISTS` for one table, at 20 statements per
second. Of 80, 12 got `WriteTimeout` with one column name and 57 with distinct names (P13.3). Release 0.4 failed none.

## Cause

`SchemaSequencer` made each statement wait for the previous one, until they were 1.5 s old.

## Fix

A creation does not wait for an addition that has itself waited for a creation of the object.

## Cost

If that first creation fails, the addition may succeed on the table of the second one.
