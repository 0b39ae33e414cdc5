# K367: After `recover`, a column of a small re-created type returns values of other fields

- **State:** fixed
- **Found by:** a model tester of the driver and recovery fixes
- **Test:** `tests/regression/recovery/test_recovery_of_redefined_types.py::test_column_gets_recreated_type`

## Symptom

A recovery loses `DROP TYPE`, `CREATE TYPE` and the addition of a column of that type. Once the column is added again, the field `tax` returns
the value of `net` (RECOVER.2, P1.5). This remainder of K338 needs one of two conditions:

- The recovery also loses a `TRUNCATE` of the table.
- The new type is a prefix of the old one, exceeds 256 bytes, and then gains a field.

## Cause

`restore_lost_types` (`src/server/recovery/lost_types.cc`) treats a truncated table as a dropped one, whose types replace none.
`clear_redefined_types` finds no conflict in a prefix, and does not compare the copy of a single field.

## Fix

A column's definition copy records the keyspace's revision. `restore_lost_types` applies all copies in that order, and each one that is newer
than the surviving keyspace may replace a type. So the type of a dropped table no longer displaces a later one either
(`test_type_of_dropped_table_replaces_no_later_type`). The copy of a single field replaces a different field at its index, and removes the later ones.

## Cost

At most 11 more bytes in a column's copy.

## Evidence

Both cases showed in every run, also before the fix of K338. Without the `TRUNCATE`, the first case passed (1 run).
The test passes with the fix.
