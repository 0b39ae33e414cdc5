# K294: A restore of a cluster omits the grants on all keyspaces of a role that was restored before

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_restore_of_global_grants.py`

## Symptom

An operator restores one keyspace as a trial, drops it, and restores the whole backup. The command exits with 0 and no warning,
but a role of that keyspace lacks its `SELECT ON ALL KEYSPACES` (BACKUP.2, BACKUP.13). The manual withholds grants only from
a role that is no restored copy, and then with a warning.

## Cause

`select_keyspace` strips the role of its other grants and its superuser status. `restore_roles`
(`src/cli/backup/schema_restorer.cc`) sets those two only when it creates a role, and `translate_grants` skips `keyspace_id` 0.

## Attempt

A restored copy received its missing grants on all keyspaces, unless its statement times showed a `REVOKE` since its creation.
That returned grants that were revoked before the copy's backup (K314), and was undone. A fix needs the role's descriptor to record
which privileges `--keyspace` removed. For superuser status, the restore's protocol also lacks a change that alters a role.

## Fix

By the rule of [K383](K383-restore-returns-access.md), an existing role gets both privileges unless the target knows of a later
withdrawal. The copy stores the start of its backup, which keeps K314 fixed. Superuser status needs format 5.

## Evidence

It showed in 2 of 2 runs. The tests now restore into a new cluster, since a role that the target has dropped is no longer created.
