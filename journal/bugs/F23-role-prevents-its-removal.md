# F23: A role can prevent its own removal

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `RoleCannotPreventItsRestriction` and `RoleCannotPreventItsSlowRestriction` in `tests/unit/cql/schema_race_test.cc`; the latter is an expected failure in format 5

## Symptom

While four connections of a tenant repeat a `GRANT` or a change of password, a remote superuser's `DROP ROLE`, `REVOKE` and `LOGIN = false`
fail at every attempt (P8.4).

## Cause

The first proposal for a revision wins, so the remote coordinator always lost. And each of the tenant's statements recorded a start that then
made the superuser's count as delayed.

## Fix

Once a superuser's proposal has lost, the proposer defers those of other roles for 1 s. Their `GRANT` and `ALTER` refuse a superuser's
statement only if they started over 1.5 s after it ([design](../role-authority.md)).

## Cost

A superuser's `REVOKE`, `ALTER ROLE` or `DROP ROLE` can override a non-superuser's `GRANT` or change of password that started up to 1.5 s later,
instead of 200 ms. Among superusers, and among other roles, it stays 200 ms.

## What remains

That tolerance needs format 6 ([K1227](K1227-backdating-misleads-previous-release.md)). The tolerance stays 1.5 s, because the superuser's statement may wait for bcrypt and a lost revision.

A superuser could also prevent its own demotion by repeating a `REVOKE` from itself. Its statements on itself now have a tenant's precedence
(`FinalizedSchemaRaceTest.SuperuserCannotPreventItsDemotion`). Two superusers that repeat restrictions of each other can, by the code, still delay a third one's.
