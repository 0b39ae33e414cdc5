# K193: A TRUNCATE after a backup has pinned its rows still empties the table in the backup

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/convergence/test_snapshot_beside_paused_node.py::test_truncation_after_pinning_keeps_archived_row`

## Symptom

A node pauses during the snapshot. A client copies a row to another table and then truncates the first. The backup exits
with 0 and has the row in neither table, although it was acknowledged before the backup started (BACKUP.1, BACKUP.3).

## Cause

Rows are pinned in the second step and the schema in the fourth (`server/admin/node_snapshot.cc`), at least 2 s later
beside a silent node. The later schema selects the new generation's store. `kRemovalTolerance` in
`cli/backup_command.cc` accepts any removal in the first 5 s, also one that follows writes that the snapshot lacks.

## Fix

A snapshot is only used if its schema shows no drop or truncation after the snapshot's own start. Otherwise the command
takes another, which holds the writes that preceded the removal. The limit of 5 s after the command's start remains.

## Cost

Beside a silent node, the next snapshot starts about 15 s later. A further removal that precedes it, over 5 s after the
command's start, fails the backup with an error. Continuous drops or truncations can therefore fail every backup.

## Evidence

Without the fix, the test failed in 3 of 3 runs, and passed without the pause.
With the fix it passed in 9 of 9 runs.
