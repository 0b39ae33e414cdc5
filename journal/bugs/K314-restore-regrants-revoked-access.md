# K314: A restore returns a revoked grant on all keyspaces to an existing role

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_restore_of_revoked_global_grant.py`

## Symptom

`SELECT ON ALL KEYSPACES` is revoked between two backups. An operator restores the later one, drops its keyspaces, and restores
the earlier one. The existing role has the grant again, and there is no warning (P8.1). The manual says that an existing role
regains no revoked grant on `ALL KEYSPACES`, and that a warning reports it.

## Cause

`may_receive_global_grants` (`src/cli/backup/schema_restorer.cc`) sees only revocations since the restored copy's creation.
It cannot distinguish a copy that `--keyspace` stripped of the grant from one whose backup followed the revocation.

## Fix

The part of the fix of K294 that added grants is undone. An existing role receives no grant on `ALL KEYSPACES`, and a warning names it.

## Cost

A copy that `--keyspace` created again needs a `GRANT` by the operator (K294).

## Evidence

It showed in 2 of 2 runs. It passed without the first restore, and in 2 of 2 runs before the fix of K294.

With the fix, the test passes.
