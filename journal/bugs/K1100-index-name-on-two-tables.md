# K1100: Concurrent `CREATE INDEX` statements give one name to two tables

- **State:** fixed
- **Found by:** a model's review of release 0.6
- **Test:** `SchemaRaceTest.ConcurrentIndexesOfSeveralTablesGetOneNameOnce`, `SchemaRaceTest.InterruptedIndexCreationDoesNotKeepTheName` in `tests/unit/cql/schema_race_test.cc`

## Symptom

Both statements succeed, and `DROP INDEX` then drops both indexes.

## Cause

The name was checked in a listing before the agreement, and each table has its own register.

## Fix

The statement [claims the name](../index-name-claims.md) in its table before it lists the others. A node of release 0.6 claims nothing, so `DROP INDEX` still
handles several tables.

## Cost

One more agreement and one more listing of the keyspace's tables, and one strong read fewer.
On the reference WAN and a loaded machine, the median of five statements is 512 ms from east and 759 ms from europe. Release 0.6, which also lacks the
later overlapping of steps, takes 512 and 705 ms.
