# K315: Beside a silent node, a backup that repeats its snapshot fails

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/backup/test_backup_retry_beside_silent_node.py`

## Symptom

Sixteen tenants remove 4 to 6 tables per second, and also drop or alter types, or re-create keyspaces. One of three nodes is paused
0.1 to 0.4 s after the backup starts. The backup fails after 31 s with "the snapshot was delayed" (BACKUP.4).
The manual says that a silent node delays the snapshot by 2 s.

## Cause

By a reading of the code, those changes make `start_backup` (`src/cli/backup_command.cc`) take another snapshot. `~ClusterSnapshot`
first waits for the call to the silent node, for the 15 s of `kStepTimeout`. The second snapshot thus always starts after
`kRemovalTolerance`, 5 s, and any removal in between fails it.

## Fix

`ClusterSnapshot::discard_snapshot` releases and destroys a snapshot in the background, and the next one omits the nodes that delayed it.
Both retry loops use it, that of `start_backup` and that of `take_snapshot`.
The command still waits for its calls to the silent node, up to 15 s, but after the snapshot.

## Evidence

It showed in 12 of 18 backups, and in the test. Without the pause, 8 of 8 passed. With the pause and only `DROP TABLE`, 8 of 8
passed, and so did 8 of 8 with one or two tenants. The test also fails before the fix of K289, and passes on release 0.4.

With the fix, the test passed in 7 of 7 runs.
