# K975: A restore through nodes of release 0.5 breaks a counter table

- **State:** fixed
- **Found by:** a tester who aimed at features that meet
- **Test:** `tests/upgrade/test_backup_releases.py::test_backup_of_finalized_cluster_needs_a_finalized_target`

## Symptom

A backup of a cluster in format 5 was restored into nodes of release 0.5 with exit status 0. After their upgrade, increments of a restored counter
were acknowledged without effect. Indexes were missing, and a history was enabled before finalization.

## Cause

Only the nodes checked whether a descriptor needs format 5, and those of release 0.5 do not know its new fields.

## Fix

At first, the command listed the features of format 5 in the schema. The rule of [F27](F27-restore-into-mixed-cluster.md) has replaced that list.
