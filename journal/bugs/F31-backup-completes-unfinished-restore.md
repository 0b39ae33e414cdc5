# F31: A backup holds a half-restored keyspace as complete

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/backup/test_backup_during_restore.py`

## Symptom

A backup overlapped a tenant's restore. Its own restore exited with 0 and no warning, and opened the keyspace to writes with 145 of 3,000 rows.

## Cause

Both commands ignored the mark of the unfinished restore. Also, a snapshot takes its descriptors after its rows, so a restore that finished in between left no mark at all.

## Fix

Every report of a backup or export warns of such a keyspace, and a restore leaves its copy in the loading phase, which takes no writes. If a keyspace's restore may have finished
during the snapshot, `backup` takes another one.

Omitting the keyspace was rejected: after a recovery has cancelled its restore, it can hold the only copy of clients' writes.

## Cost

A backup that starts within half a second of the end of a restore takes two snapshots.
