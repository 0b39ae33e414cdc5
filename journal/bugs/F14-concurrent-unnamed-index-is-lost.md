# F14: An acknowledged `CREATE INDEX IF NOT EXISTS` creates nothing

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.ConcurrentUnnamedIndexesAreAllCreated` in `tests/unit/cql/schema_race_test.cc`

## Symptom

Two nodes create unnamed indexes on `keys(m)` and `values(m)` at once. Both succeed, and one index exists (P3.2).

## Cause

Both derived the same name from a listing, and the edit took an equal name for a repetition.

## Fix

The edit skips only an equal definition. If another definition has the name, the statement lists the names again.

## Cost

One more attempt for the statement that loses the name.
