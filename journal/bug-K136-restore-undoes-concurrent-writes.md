# K136: A running restore undoes acknowledged writes and deletes of a role with a grant on all keyspaces

- **State:** open, not reached
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/test_writes_during_restore.py::test_restore_keeps_acknowledged_writes_of_all_keyspaces_role`
- **Known issue:** A restore overwrites what roles with a grant on `ALL KEYSPACES`, or any client without authentication, write to its keyspaces while it runs. Stop those clients until the restore has succeeded.

## Symptom

A dropped keyspace is restored while an application keeps running under a role that has `GRANT ALL ON ALL KEYSPACES` and
is no superuser. Its `INSERT` and `DELETE` are acknowledged as soon as the table exists. The restore exits with 0, and
both rows then have the backup's old value. This breaks BACKUP.10 and BRIEF.5. Unlike K43, it needs no kill, pause or
delayed request.

## Cause

Only the absence of per-keyspace grants protects a keyspace that is being loaded: nothing on the CQL path checks
`kRestoreLoadingKey`. `write_mutation` in `src/server/admin/restore.cc` stamps each restored row with a current version,
which beats every earlier client write. Either refuse client statements while the keyspace is being loaded, or give
restored cells versions below those of client writes, as the import does.

## Evidence

The test failed in 3 of 3 runs. With the two writes sent after the restore had ended, it passed in 2 of 2.
