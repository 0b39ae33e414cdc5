# K78: Files of `backup --on-nodes` are readable by the group

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_backup_files.py::test_files_that_nodes_write_are_private`

## Symptom

A node with umask 022 wrote files with mode 0640 (BACKUP.7).

## Cause

Only the command set its umask.

## Fix

The command sets mode 0600 before it moves a file out of `unfinished/`, which only the owner can enter. That also covers
nodes of release 0.4.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
