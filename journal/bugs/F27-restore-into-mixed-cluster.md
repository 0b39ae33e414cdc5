# F27: A restore into a mixed cluster breaks counter tables

- **State:** fixed
- **Found by:** two testers (models)
- **Test:** `tests/upgrade/test_backup_releases.py::test_backup_of_finalized_cluster_needs_a_finalized_target`, `ArchiverTest.LabelAndManifestNameTheClusterFormat`,
  `QueryEngineTest.CounterTableWithAnOrdinaryStoreRefusesStatementsUntilItIsTruncated`, `ShardViewTest.SumsTheCountersOfAnOrdinaryStore`

## Symptom

A backup of format 5 was restored into a cluster with one node of release 0.5, with exit status 0. The counters then lost every increment, the indexes were gone,
and a `SELECT` crashed the node.

## Cause

Only nodes checked the format, and the command repeated their refusal on the next node. The old node dropped the fields that it did not know, and gave the
counter table an ordinary store.

## Fix

Manifests and archive labels name their source's format, and `restore` compares it with the target's before any change. A definite refusal of a change is final.
See [formats of tools](../tool-formats.md).

A table that is already damaged refuses reads and writes, and names the remedy. The planner checks this, because a table that did not compile could not be
truncated or dropped. Its increments are still stored, so a backup sums them, and no acknowledged one is lost. With the real releases, 100 and 10 increments gave 110.
A backup of such a table by release 0.6 has the raw increments, and was restored as 100, and 3,000 increments as 6,000; `restore` now refuses it before any change.

## Cost

A backup of a finalized cluster cannot be restored into the previous release.
