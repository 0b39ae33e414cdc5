# K72: A backup holds a logged batch without the earlier writes of its partition

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_backup_snapshot.py::test_partition_holds_the_writes_before_its_logged_batches`

## Symptom

Clients alternate inserts and logged batches. Without any fault, restored partitions have gaps such as 36, 37, 39
(BACKUP.3).

## Cause

Batches that began after a shard was pinned were merged into it, but the plain writes before them were not.

## Fix

Each node records the mutations that it applies from its pin on, and reports the highest version that it has seen. The
highest of all nodes is the cut. A node waits until its clock has passed the cut, serves a strong read, and merges the
recorded writes and committed batches up to the cut. A write that was acknowledged before an included one started has a
lower version and precedes that read, so it is included too. That also covers a replica that applies two streams out of
order.

Merging only the batches of which some pin holds a part was not built: two shards are pinned at different times, so the
gap would remain.

## Cost

The recorded mutations take up to a sixteenth of the memory limit, and the merged ones stay until the backup ends. If a
shard's do not fit, it keeps its plain pin, or, if it has a logged batch, the node leaves the snapshot. With a command
or node of release 0.4, the snapshot has no cut.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
