# F1: Nobody finishes an `ALTER` or `REVOKE` whose coordinator fails

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `SchemaRaceTest.ReplicasEnforceAnInterruptedTableChange`, `SchemaRaceTest.ReplicasEnforceAnInterruptedFieldAddition`, `SchemaRaceTest.ReplicasEnforceAnInterruptedRestrictionWhileTheRoleKeepsChanging` in `tests/unit/cql/schema_race_test.cc`; the `catalog` and `roles` simulations

## Symptom

The coordinator is killed between its proposal and the reply. `DESCRIBE` and `LIST` show the change, but other nodes use the old descriptor
for up to 60 s: new rows get the removed default TTL and expire, and a revoked role writes (P3.6, P8.4).

## Cause

Only the coordinator wrote the revision floor and the notification. The decided record did not say that they were due. The same held for a
column's definition copy, and for the release of a table that leaves the backfill mode.

## Fix

The record names its [pending steps](../pending-steps.md), and the replicas of the register run those that remain after 3 s.
A change that a node of release 0.6 coordinates names none.

## Cost

One more write of the record, in the background, for each change other than a creation. No statement waits longer.
