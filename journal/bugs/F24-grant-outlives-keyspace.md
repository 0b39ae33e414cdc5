# F24: A grant outlives its keyspace

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.GrantEndsWithItsKeyspace` in `tests/unit/cql/schema_race_test.cc`

## Symptom

After `DROP KEYSPACE`, the former tenant's `DROP KEYSPACE IF EXISTS` still ran, and recorded starts that refused the name's next creation.
Its errors told it whether another tenant had the name (P8.2, P8.3).

## Cause

For a missing keyspace, a grant was matched by name instead of by id.

## Fix

Only a grant on `ALL KEYSPACES` covers a missing keyspace.

## Cost

A tenant that repeats its own `DROP KEYSPACE IF EXISTS` gets `Unauthorized` once the drop is decided. The replicas finish the drop.
