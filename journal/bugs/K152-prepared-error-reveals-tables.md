# K152: A prepared statement reveals which tables a re-created keyspace has

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/tenant_isolation/test_recreated_keyspace_privacy.py::test_former_tenant_cannot_detect_tables`

## Symptom

A tenant prepares reads of two tables. Its keyspace is dropped, and created again without a grant, with one of the
tables. The statements then get `Unauthorized` for that table, and `Invalid` for the missing one. This breaks P8.2.

## Cause

`StatementPlanner::update_plan` (`cql/query/statement_planner.cc:90`) returns a load error before `check_keyspaces`
compares the keyspace ids. By the code, `check_keyspace` (`cql/schema/authorization.cc`) also tells a role with an old
grant whether the keyspace exists.

## Evidence

The test failed in 2 of 2 runs. The control, with unprepared statements, passed each time.

## Fix

For a role of the catalog, a prepared statement whose table is missing gets `Unprepared`, like one whose keyspace has another id. The
driver prepares it again, which checks the permission first. The test passes with the fix.

`check_keyspace` is unchanged. It tells a former tenant only that its own former name is in use again, and a tenant must be able to
repeat its `DROP KEYSPACE IF EXISTS` with success.
