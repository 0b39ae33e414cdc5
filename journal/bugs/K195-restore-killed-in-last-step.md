# K195: A restore that is killed in its last step cannot be repeated

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_restore_killed_in_last_step.py::test_restore_that_was_killed_in_its_last_step_can_be_repeated`

## Symptom

A restore of 1,100 keyspaces is killed when some are finished and others are only loaded. The repetition exits with 1
and advises dropping a keyspace that already takes writes (BACKUP.11).

## Cause

`SchemaRestorer::finish_keyspaces` requests `kNone`, which carries no restore id. `advance_phase` in
`server/admin/restore.cc` therefore stores `kFinished` with an empty id, and `check_target` takes the keyspace for a
foreign one.

## Fix

`advance_phase` keeps the stored restore id when it finishes a keyspace. A node of release 0.4 still removes the mark,
so the fix needs release 0.5 on all nodes, but no finalization.

## Evidence

Without the fix, the test failed in 3 of 3 runs, and passed with the kill one step earlier.
With the fix it passed in 2 of 2 runs.
