# K39: A backup fails, and cannot resume, across a rolling restart

- **State:** open, not reached
- **Found by:** a model reading the code
- **Test:** `tests/regression/backup/test_backup_snapshot.py::test_backup_resumes_after_rolling_restart`
- **Known issue:** A backup fails, and `--resume` cannot continue it, if all replicas of a shard restart before it is copied, as in a rolling restart. Start a new backup afterwards.

## Symptom

Once all replicas of an uncopied shard have restarted, the backup and `--resume` fail with "start a new backup"
(BACKUP.5). No wrong backup results.

## Cause

The snapshot consists of RocksDB snapshots and merged mutations, all in memory.

## Fix

Not attempted. It needs a durable snapshot, such as a RocksDB checkpoint with the merged mutations, and its lease and
removal across restarts. Continuing from a new snapshot would tear batches. Starting over by itself was rejected too:
the command would exit with 0 and lack a table that was dropped after its first start (BACKUP.3).

## Evidence

The test fails as expected.
