# K355: `CREATE USER` converts an unquoted name to lower case

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/tenant_isolation/test_user_name_case.py`

## Symptom

`CREATE USER Foo WITH PASSWORD 'x'` creates the role `foo`, so a login as `Foo` fails. Cassandra 5 creates `Foo` (CQL.1).

## Cause

`parse_role_name` (`src/cql/schema/role_parser.cc`) serves both the `USER` and the `ROLE` statements, and converts every unquoted
name.

## Evidence

It showed in 2 of 2 runs. On Cassandra 5, `LIST ROLES` showed `Foo` in 1 of 1. The login as `foo` succeeds.

## Fix

`CREATE USER`, `ALTER USER` and `DROP USER` keep the case, as `Parser.g` of Cassandra 5.0 does. The `ROLE` statements, `GRANT` and `REVOKE` convert it in both.
