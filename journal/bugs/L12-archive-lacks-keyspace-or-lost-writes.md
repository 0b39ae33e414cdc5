# L12: An archive lacks a short-lived keyspace, or writes after an accepted loss

- **State:** fixed
- **Found by:** reading the code
- **Test:** `ArchiverTest.KeyspaceThatLivesBetweenTwoRoundsIsArchived`, `ArchiverTest.AcceptedLossIsAGap`,
  `tests/regression/damage/test_loss_acceptance.py::test_lost_history_is_a_gap_of_the_archive`

## Symptom

A keyspace that was created and dropped between two rounds could not be restored. After `repair --accept-loss`, a restore could lack writes without a gap.

## Cause

The archiver ignored the entries of keyspaces that it had never listed. An accepted loss removed history entries and left no trace.

## Fix

The notice of an unknown keyspace's drop starts a series at its creation. The label records how far the history has been searched, so this works without any other series.

Before a node accepts the loss of a range of the history, it writes a row that the archiver reads after all entries, and a new version ends every series with a gap. An
ordinary entry would be too late: the round that waited for the damaged range ends below its version. The first attempt wrote the row to the damaged shard, and passed its unit test. On a
real cluster, the bad block also held the shard's fences, so it took no write. The row is now in one of three fixed shards.

## What remains

If that row cannot be committed, the command warns and names the manual step. An archive keeps acknowledged writes that the cluster has lost, which is what PITR.1 promises.
