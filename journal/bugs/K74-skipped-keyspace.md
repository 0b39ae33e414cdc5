# K74: A repeated restore skips a dropped keyspace

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_repeated_restore.py::test_repeated_restore_restores_dropped_keyspace`

## Symptom

A restore is interrupted while it grants permissions, and one keyspace is dropped. The repetition exits with 0 and
counts it, but it is missing (BACKUP.11).

## Cause

One loaded keyspace made the command skip the creation and the rows of all. It also took any unmarked keyspace for one
that it had finished.

## Fix

Each keyspace has its own phase. A finished one keeps a mark, which `ALTER KEYSPACE` preserves, so a keyspace that a
client has created under the same name is refused.

## Cost

The key `tidemark_restore_finished` in the descriptor, which earlier releases ignore.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
