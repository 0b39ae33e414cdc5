# F27: A restore into a mixed cluster breaks counter tables

- **State:** fixed
- **Found by:** two testers (models)
- **Test:** `tests/upgrade/test_backup_releases.py::test_backup_of_finalized_cluster_needs_a_finalized_target`, `ArchiverTest.LabelAndManifestNameTheClusterFormat`

## Symptom

A backup of format 5 was restored into a cluster with one node of release 0.5, with exit status 0. The counters then lost every increment, the indexes were gone,
and a `SELECT` crashed the node.

## Cause

Only nodes checked the format, and the command repeated their refusal on the next node. The old node dropped the fields that it did not know, and gave the
counter table an ordinary store.

## Fix

Manifests and archive labels name their source's format, and `restore` compares it with the target's before any change. A definite refusal of a change is final.
See [formats of tools](../tool-formats.md).

## Cost

A backup of a finalized cluster cannot be restored into the previous release.
