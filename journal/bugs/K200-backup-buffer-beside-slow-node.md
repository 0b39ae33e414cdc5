# K200: Beside one slow node, a backup under heavy writes with logged batches never succeeds

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_backup_under_write_load.py::test_backup_succeeds_beside_slow_node_and_large_writes`

## Symptom

Nodes of 256 MiB take 23 MB of writes per second, and two clients send small logged batches. One node's links are
delayed by 500 ms. Every snapshot fails with "exceed the node's buffer" until the retries end (BACKUP.4).

## Cause

The healthy nodes buffer writes while the command waits for the slow one, and `NodeSnapshot::list_batches` fails on them
after the overflow. `ClusterSnapshot::take_snapshot` waits for the same slow node in every attempt.

## Fix

After a failed attempt, the next one omits the nodes that answered a step over 500 ms after two replicas of every shard
had.

## Cost

Such a snapshot has two holders of the omitted node's shards instead of three. Writes that fill the buffer within the
healthy nodes' round trips still fail an attempt.

## Evidence

The test failed in 3 of 3 runs. It passed without the delay, and also without the batches. Release 0.4 succeeded under
the same load and delay, in one run.

The test passes with the fix.
