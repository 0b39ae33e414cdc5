# K975: A restore through nodes of release 0.5 breaks a counter table

- **State:** fixed
- **Found by:** a tester who aimed at features that meet
- **Test:** `tests/upgrade/test_backup_releases.py::test_previous_release_takes_no_schema_of_format_5`

## Symptom

A backup of a cluster in format 5 was restored into nodes of release 0.5 with exit status 0. After their upgrade, increments of a restored counter
were acknowledged without effect. Indexes were missing, and a history was enabled before finalization.

## Cause

Only the nodes checked whether a descriptor needs format 5, and those of release 0.5 do not know its new fields.

## Fix

The manifest of such a backup has version 3, which the command of release 0.5 refuses. The current command refuses it by name unless the target's format is 5.
