# K345: After `recover`, a finished restore can be repeated, and undoes writes on intact shards

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_recovery_of_finished_restore.py`

## Symptom

A node crashes during a restore, which succeeds. Clients update and delete rows. `recover` later continues from the crashed node for a
quarter of the shards, and does not name the keyspace. Writes then get "takes no writes until its restore is complete". The operator repeats
the restore, as the manual says. It exits with 0, and reverts the update and the delete on shards that never failed (BACKUP.10, BRIEF.5).

## Cause

The restore's phase is stored only in the keyspace's descriptor, which the recovery returns to `kLoading`. `choose_row_version`
(`src/server/admin/restore.cc`) assumes that a loading keyspace has never had a client's write, and gives the rows a current version.
`continue_descriptor` reports lost changes only of tables and roles.

## Fix

A recovery that may lack writes ends every unfinished restore of its shards' keyspaces (`cancel_restore`), and names the keyspace. A loading
keyspace gets the restore id `cancelled`: it still refuses clients' writes, and both the command and the nodes refuse to continue its restore.
The operator opens it with `ALTER KEYSPACE`, or drops it. A keyspace in `kLoaded` becomes finished, so that no repetition undoes a `REVOKE`.

A floor for each phase would show whether the restore had finished. It was rejected, because it costs 256 writes per keyspace and phase, and
release 0.4 writes none.

## Cost

A restore that the failure did interrupt must start again, after a `DROP KEYSPACE`, for the keyspaces of the recovered shards.

## Evidence

It showed in 12 of 12 runs of the test. The rows stayed with the crash after the end of the restore (1 run), and after a merge of a
returning copy (1 run).
