# K1227: In a mixed cluster, a tenant's delayed change of password undoes a later one

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F23
- **Test:** `SchemaRaceTest.StatementOfATenantRecordsItsTrueStartBeforeFinalization`

## Symptom

A statement through release 0.6 that was delayed by 1 s undid a later, acknowledged one through 0.7. No release had this bug.

## Cause

The fix of F23 records a non-superuser's start 1.3 s early, and its true start in a field that release 0.6 ignores.

## Fix

It is recorded early only in format 6. A third field would have avoided the format, but release 0.6 cannot tell a superuser's change from another's.

## Cost

Until finalization, a role's own statements can still make a superuser's restriction fail.
