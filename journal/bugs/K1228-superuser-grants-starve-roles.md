# K1228: Superusers' grants to a role starve its own statements

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F23
- **Test:** `SchemaRaceTest.GrantsOfSuperusersDoNotStarveAChangeOfPassword`

## Symptom

Beside three connections that granted to one role, that role's `CREATE KEYSPACE` and change of password failed after 8 s. No release had this bug.

## Cause

Every statement of a superuser had the high priority, and each of its lost proposals deferred the other roles for a second.

## Fix

Only a statement that can restrict a role has it.

## Cost

None.
