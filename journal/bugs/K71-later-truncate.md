# K71: A later TRUNCATE or DROP removes rows from a backup

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_backup_snapshot.py::test_later_truncate_and_drop_beside_paused_node_keep_rows`, `tests/regression/backup/test_backup_snapshot.py::test_delayed_snapshot_that_misses_truncated_rows_fails`

## Symptom

Beside a paused node, a table that is truncated or dropped 10 s after the start is empty or missing in a successful
backup (BACKUP.3).

## Cause

A snapshot step waited 15 s for a silent node. The schema, which selects the stores to copy, was read from the live
catalog afterwards.

## Fix

Once two replicas of every shard have answered, a step waits 2 s for the rest. The last step pins each shard again, and
the schema is read from that pin, so later delays do not matter. If the snapshot itself was delayed, and its schema
shows a drop or truncation over 5 s after the command's start, the rows are gone and the backup fails.

## Cost

One more strong read and RocksDB snapshot per shard. A node that is 2 s slower than the others holds no copy of the
snapshot. A removal in the first 5 s can be ordered before it.

## Evidence

The tests failed without the fix and pass with it. The reproduction held in 3 of 3 runs.
