# K211: After 64 updates of one descriptor, a merge erases a keyspace or restores an old password

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

Only the returning copy created the keyspace `shop`, whose name had been used and dropped before, with 66 types, a table
and a row. The merge succeeds, and the keyspace does not exist (RECOVER.3).

The returning copy granted and revoked 66 times and changed the role's password; the serving side granted `SELECT`.
After the merge, only the old password works, and that grant is gone (P8.4, docs/recovery.md).

## Cause

`is_ancestor` (`src/catalog/history_merge.cc:32`) searches the last 64 update ids, so an unchanged descriptor counts as
changed. `merge_keyspace` (line 92) then keeps the absent keyspace, and `merge_table` fences the stores of its tables,
without a note. `merge_role` (line 64) loses its base for the same reason, and `merge_roles` takes the password of the
side that changed anything last.

## Fix

Every recovery stores the value from which it continues as a base of the descriptor. Beyond the listed updates, times
decide which base the returning copy includes: its last change follows every common update and precedes the recovery. If
neither side has a time, the merge stops. The command names each changed table whose returning rows stay deleted.

Without a base, as after a recovery by release 0.4, a role has the password of the side that last ran `ALTER ROLE`, and the
command says so. Stopping was rejected there: the only remedy would be to drop the role, which may be the only superuser.

## Cost

Up to 8 small bases in each descriptor of a recovered shard. It holds before finalization.

## Evidence

Before the fix, the promise was broken in every run, at least 2 for each symptom.
It held in the control: 2 updates instead of 66.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
