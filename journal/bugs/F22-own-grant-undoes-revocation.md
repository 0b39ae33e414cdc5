# F22: A role's own `GRANT` undoes an acknowledged `REVOKE`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.OwnGrantDoesNotUndoARevocation`, `SchemaRaceTest.MutualGrantsDoNotUndoBothRevocations`, `SchemaRaceTest.DemotedSuperuserDoesNotKeepAGrantToItself` in `tests/unit/cql/schema_race_test.cc`

## Symptom

A tenant repeats `GRANT ALL ... TO` itself. After the superuser's `REVOKE ALL` has returned, 3 of 8 roles had all permissions, for good (P8.4).
Two roles could do the same for each other, and a superuser role could keep a grant beyond its demotion.

## Cause

The caller and the grantee were checked once, before the agreement. The edit ran again on the revoked descriptor, within the tolerance of 200 ms.

## Fix

The statement reads the changed role, then the caller, and its edit requires that the former has had no restriction since
([design](../role-authority.md)). The edit that reserves a keyspace id for its creator also checks the role's permission.

## Cost

One strong read more for a tenant's `GRANT` or `REVOKE` on another role, or its change of password. Two more for a superuser role's `CREATE ROLE`,
`ALTER ROLE` and `GRANT`. None for the configured superuser.
