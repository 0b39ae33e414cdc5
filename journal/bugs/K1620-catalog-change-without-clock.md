# K1620: A schema or role change without a clock misleads later restores

- **State:** fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `SessionTest.SchemaChangeNeedsTheClock`, `ArchiverTest.SuccessorWithTheSameCreationTimeDoesNotHideDroppedKeyspace`

## Symptom

A node restarts while no majority of the time servers answers. Through it:

- `CREATE KEYSPACE` reuses a dropped name. `restore --at` of a time before the drop then exits with 0 and restores no table (PITR.1).
- `REVOKE` or `ALTER ROLE` takes effect. The restore of an earlier backup then returns the grant or the superuser status without a warning (BACKUP.14).

## Cause

Without a start, the descriptor kept its previous times. The new keyspace thus had its predecessor's creation time, and the revocation had none.
[K540](K540-creation-without-clock-admits-delayed-write.md) had closed only the case of a re-created table.

## Fix

Every schema or role change waits up to 1 s for the node's clock before it begins, and otherwise gets `Unavailable`.
If the series of two keyspaces cover one time, as release 0.6 can leave them, the earlier keyspace is restored. A revocation that 0.6 has left without a time stays undetected.

## Cost

A node that has had no clock since its start takes no such statement, as it takes no write. A node that only loses the time servers still does, since its reading runs on.
