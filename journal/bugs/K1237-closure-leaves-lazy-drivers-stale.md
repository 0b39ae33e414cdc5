# K1237: gocql and Node.js keep their metadata after the closure of an event connection

- **State:** partly fixed
- **Found by:** a tester (a model) of the fix of K1201
- **Test:** `RoleChangeTest.ClosedEventConnectionGetsAnEventForEachKeyspace` in `tests/unit/cql/role_change_test.cc`

## Symptom

After `REVOKE`, `CREATE TABLE` and `GRANT`, both drivers lacked the table (DRIVER.5). For gocql that came with the fix of [K1201](K1201-schema-events-lost-in-suspension.md).

## Cause

They load tables on demand, and discard a keyspace's metadata only at an event that names it. The closure replaced those events.

## Fix

Before the closure, the connection gets `UPDATED KEYSPACE` for each grant of the role's latest revision.

A role with a permission on all keyspaces gets no such event, since its keyspaces would have to be listed first.

## Cost

One frame per grant.
