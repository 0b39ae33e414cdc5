# K1101: The grants on dropped keyspaces fill a role

- **State:** fixed
- **Found by:** a tester (a model), by reading
- **Test:** `SchemaRaceTest.EndedGrantsDoNotAccumulate` in `tests/unit/cql/schema_race_test.cc`

## Symptom

A role keeps one grant for each keyspace that it has ever created or been granted. By extrapolation, it reaches its limit of 1 MiB after 15,000 to
20,000 keyspaces, and its `CREATE KEYSPACE` then fails for good. No `REVOKE` can name those grants.

## Cause

`DROP KEYSPACE` does not know the grantees, and nothing else removed a grant.

## Fix

Each addition to a role with at least 128 grants reads the keyspaces of four random ones, and removes those that have ended in the same edit.
Listing all roles in `DROP KEYSPACE` was rejected: it reads every shard, and misses a concurrent `GRANT`.

## Cost

A local read for each `GRANT`, and for such a role one round of strong reads.
