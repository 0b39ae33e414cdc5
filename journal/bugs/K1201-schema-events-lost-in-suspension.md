# K1201: A tenant's driver never learns of the schema changes of a suspension

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RoleChangeTest.EventConnectionCloses*` in `tests/unit/cql/role_change_test.cc`

## Symptom

After `LOGIN = false`, `CREATE TABLE` and `LOGIN = true`, or `REVOKE` and `GRANT`, the driver's metadata lacked the table for good.

## Cause

Events were discarded under the node's latest revision of the role. Gained keyspaces were found by comparison with the connection's previous revision, which still had the grant.
Even a revocation that the connection noticed left the tables that were dropped meanwhile in the driver.

## Fix

The rule of [K1200](K1200-schema-events-lost-in-partition.md). A connection records the keyspaces that its role has lost or whose events were withheld, and is closed when the role may see one again.

## Cost

The driver's event connection is opened again.
