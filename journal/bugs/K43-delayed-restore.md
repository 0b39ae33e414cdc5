# K43: Requests of a killed or suspended restore undo later writes and revocations

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_repeated_restore.py::test_requests_of_killed_restore_keep_later_writes`, `tests/regression/backup/test_repeated_restore.py::test_suspended_restore_keeps_later_writes_and_revocations`

## Symptom

A restore stalls and is repeated. After the tenant has written, the first command or its paused node continues: updates
are reverted, deleted rows return, and revoked permissions are granted again (BACKUP.10, BRIEF.5).

## Cause

Only the command checked the keyspace's phase, once. A node gave each row a new version whenever it wrote it.

## Fix

Each request names its keyspaces. The node first takes a version 1 s below its lower bound on the cluster time, then
confirms with a strong read that they are still loading, and starts writes with that version for at most 2 s. Clients
cannot write while a keyspace is loading (K136), so their versions are higher, however late a restored row arrives.
Replicas refuse a version below their closed timestamp, which covers purged tombstones.

Tables, roles and grants follow the same order: the request's send time becomes the start of a catalog statement, which
a later `DROP` or `REVOKE` refuses. A phase change is conditional within its Paxos update, and only ascends.

Not built: one version for the whole restore, which needs the import's hold on purging and so format 3; and a revision
floor per keyspace, which costs 256 writes each.

## Cost

One strong read per keyspace and request, and again every 2 s. A restored value can expire a few seconds later than in
the source. No finalization is needed, but a command or node of release 0.4 is not fenced.

## Evidence

The tests failed without the fix and pass with it. Each reproduction held in 3 of 3 runs.
