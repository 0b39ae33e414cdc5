# K48: A renewed disk id does not survive a rollback

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_rollback_disk_identity.py`, `tests/upgrade/test_old_formats.py`

## Symptom

After 0.4 had rebuilt an old copy, 0.3 discarded the healthy disk when the node gained shards (P4.1), and did not detect
the next old copy, which returned deleted rows (P7.1).

## Cause

The new id was only in `state/disk-id`, and 0.3 uses the id in the log.

## Fix

Before format 3, a start writes a renewed id into the journal and the log. The id seeds every record's checksum, so each
segment is replaced by a copy. That also heals a disk that 0.4 renewed. While replicas under the previous id remain, 0.3
would take them for current, so the manifest lists a feature that earlier releases refuse, and `upgrade status` says so.

Emptying the disk once all its replicas are redundant was rejected: shards become redundant one by one, so it would
either discard voting replicas or make every shard wait for the slowest.

## Cost

One copy of the retained log. In formats 1 and 2, a rollback to 0.4 waits for the rebuild too. A disk that 0.4 renewed
must run 0.5 once before it runs 0.3.

## Evidence

All four tests failed without the fix and pass with it. `LogRelabelingTest` crashes the copy at every pair of file
operations.
Both reproductions held in 3 of 3 runs.
