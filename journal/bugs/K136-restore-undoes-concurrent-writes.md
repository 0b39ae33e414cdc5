# K136: A running restore undoes acknowledged writes of a role with a grant on all keyspaces

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_writes_during_restore.py::test_restore_keeps_acknowledged_writes_of_all_keyspaces_role`

## Symptom

Such a role writes and deletes as soon as the table exists. The restore exits with 0, and the rows have the backup's
values (BACKUP.10, BRIEF.5).

## Cause

Only the absence of grants protected a loading keyspace, and restored rows had current versions.

## Fix

The planner refuses every write to a loading keyspace with `Unavailable`, after a strong read of its descriptor. A
keyspace is loading from its creation on, so no cached descriptor can permit a write too early.

## Cost

Superusers cannot write during a restore either. `ALTER KEYSPACE ... WITH replication` opens the keyspace of an
abandoned restore. Nodes of release 0.4 do not refuse.

## Evidence

The test failed without the fix and passes with it.
