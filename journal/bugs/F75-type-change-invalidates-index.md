# F75: `ALTER TYPE ADD` leaves an index that `CREATE INDEX` refuses

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.IndexAndDurationFieldExcludeEachOther` in `tests/unit/cql/schema_race_test.cc`

## Symptom

After a `duration` field was added to the type of an indexed column, the output of `DESCRIBE` could not be executed (P3.3).

## Cause

Only the coordinator of `CREATE INDEX` checked the column's type, before the agreement.

## Fix

The validation of a type's uses includes the columns' indexes. The edit of `CREATE INDEX` runs it too, with and without a pending field.

## Cost

If release 0.6 has left such an index, its type takes no further field until the index is dropped.
