# K1326: A raised retention discards the restore points of a keyspace without a round

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `EarlyRetentionChangeTest`, `KeyspaceTest.FirstHistoryChangeRecordsTheInitialRetention`; `ArchiverTest.SeriesStartsAtTheCreationAfterUnrecordedRetentionChange` has the expected failure

## Symptom

A new keyspace was truncated or dropped by mistake, and its retention was raised before `archive --once`. The earlier times were outside the archive, and no gap was reported.

## Cause

A series started at the creation only without any change, because `history_changes` lacked the first value.

## Fix

The first change also records a nonzero initial retention, as the entry with `change_count` 0. A series starts at the creation if all values are recorded, and the lowest has not let the first entries expire.

## What remains

After a change through a node of release 0.6, or more than seven changes before the first round, the series begins with a base copy.
