# K1237: gocql and Node.js keep their metadata after the closure of an event connection

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1201
- **Test:** `ClosedEventConnectionGetsAnEventForEachKeyspace` and `GapNamesEveryKeyspaceToARoleOnAllKeyspaces` in `tests/unit/cql/role_change_test.cc`

## Symptom

After `REVOKE`, `CREATE TABLE` and `GRANT`, both drivers lacked the table (DRIVER.5). For gocql that came with the fix of [K1201](K1201-schema-events-lost-in-suspension.md).

## Cause

They load tables on demand, and discard a keyspace's metadata only at an event that names it. The closure replaced those events.

## Fix

Before the closure, the connection gets `UPDATED KEYSPACE` for each grant of the role's latest revision.

After a gap, these two drivers also get it for every keyspace if the role has a permission on all. The closure waits for that listing, 2.2 s per 100 keyspaces.
A closure for another reason, such as 2,048 queued events, names only the grants.

## Cost

One frame per grant.
