# K152: A prepared statement reveals which tables a re-created keyspace has

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_recreated_keyspace_privacy.py::test_former_tenant_cannot_detect_tables`
- **Known issue:** After a keyspace is dropped and created again, its former tenant can tell from the errors of earlier prepared statements whether their tables exist. Drop the role with its keyspace.

## Symptom

A tenant prepares reads of two tables. Its keyspace is dropped, and created again without a grant, with one of the
tables. The statements then get `Unauthorized` for that table, and `Invalid` for the missing one. This breaks P8.2.

## Cause

`StatementPlanner::update_plan` (`cql/query/statement_planner.cc:90`) returns a load error before `check_keyspaces`
compares the keyspace ids. By the code, `check_keyspace` (`cql/schema/authorization.cc`) also tells a role with an old
grant whether the keyspace exists.

## Evidence

The test failed in 2 of 2 runs. The control, with unprepared statements, passed each time.
