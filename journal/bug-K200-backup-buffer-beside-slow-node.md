# K200: Beside one slow node, a backup under heavy writes with logged batches never succeeds

- **State:** open, not reached
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_backup_under_write_load.py::test_backup_succeeds_beside_slow_node_and_large_writes`
- **Known issue:** Beside a slow node, every attempt of a backup can fail if clients use logged batches and write a sixteenth of a node's memory limit within about 2 s. Raise `memory_limit_mib`, or back up under less load.

## Symptom

Nodes of 256 MiB take 23 MB of writes per second, and two clients send small logged batches. One node's links are
delayed by 500 ms. Every snapshot fails with "exceed the node's buffer" until the retries end (BACKUP.4).

## Cause

The healthy nodes buffer writes while the command waits for the slow one, and `NodeSnapshot::list_batches` fails on them
after the overflow. `ClusterSnapshot::take_snapshot` waits for the same slow node in every attempt.

## Evidence

The test failed in 3 of 3 runs. It passed without the delay, and also without the batches. Release 0.4 succeeded under
the same load and delay, in one run.
