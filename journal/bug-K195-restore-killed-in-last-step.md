# K195: A restore that is killed in its last step cannot be repeated

- **State:** open, not reached
- **Found by:** a model tester of backup
- **Test:** `tests/regression/test_restore_killed_in_last_step.py::test_restore_that_was_killed_in_its_last_step_can_be_repeated`
- **Known issue:** If a restore of many keyspaces is interrupted in its very last step, repeating it fails with "the keyspace exists; drop it". Do not drop it: all rows and grants have been restored, and tenants may already have written to it.

## Symptom

A restore of 1,100 keyspaces is killed when some are finished and others are only loaded. The repetition exits with 1
and advises dropping a keyspace that already takes writes (BACKUP.11).

## Cause

`SchemaRestorer::finish_keyspaces` requests `kNone`, which carries no restore id. `advance_phase` in
`server/admin/restore.cc` therefore stores `kFinished` with an empty id, and `check_target` takes the keyspace for a
foreign one.

## Evidence

The test failed in 3 of 3 runs, and passed with the kill one step earlier.
