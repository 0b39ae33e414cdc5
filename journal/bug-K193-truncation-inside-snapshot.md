# K193: A TRUNCATE after a backup has pinned its rows still empties the table in the backup

- **State:** open, not reached
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_snapshot_beside_paused_node.py::test_truncation_after_pinning_keeps_archived_row`
- **Known issue:** Beside a paused node, a `TRUNCATE` in a backup's first 5 s can empty the table in the backup, although writes from before the `TRUNCATE` are missing from it. Rows that were moved to another table are then in neither.

## Symptom

A node pauses during the snapshot. A client copies a row to another table and then truncates the first. The backup exits
with 0 and has the row in neither table, although it was acknowledged before the backup started (BACKUP.1, BACKUP.3).

## Cause

Rows are pinned in the second step and the schema in the fourth (`server/admin/node_snapshot.cc`), at least 2 s later
beside a silent node. The later schema selects the new generation's store. `kRemovalTolerance` in
`cli/backup_command.cc` accepts any removal in the first 5 s, also one that follows writes that the snapshot lacks.

## Evidence

The test failed in 3 of 3 runs, and passed without the pause.
