# F30: The previous release's commands drop schema fields

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/upgrade/test_backup_releases.py::test_finalized_cluster_refuses_the_previous_commands`, `RequestFormatTest`

## Symptom

`backup` and `restore` of release 0.5 ran against a finalized cluster of 0.6, exited with 0, and lost indexes, the history and the key conversion rules.

## Cause

Descriptors travel as JSON, whose parser drops unknown fields. No node asked which format its caller knows.

## Fix

Every admin request names its program's newest format in a header. The endpoints that carry descriptors or records refuse a program below the active format.
Releases 0.5 and 0.6 both send no header, and are told apart by a field that only 0.6 prints in the schema read, which precedes every change.
See [formats of tools](../tool-formats.md).

## Cost

The machines that run backups, archivers and imports must be upgraded before finalization. A script that posts to those endpoints needs the header.
