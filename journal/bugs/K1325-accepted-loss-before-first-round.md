# K1325: `repair --accept-loss` before a keyspace's first round leaves no gap

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.AcceptedLossBeforeTheFirstRoundIsAGap`, `RecoveryGapTest`, `tests/regression/backup/test_archive_after_recovery.py`; `ArchiverTest.UndatedRecoveryBeforeTheFirstRoundIsAGap` is expected to fail

## Symptom

`restore --at` exited with 0 and had 1,498 of 1,500 rows. So it did, without any warning, if a node of release 0.6 had accepted the loss.

## Cause

A new series has no `recovery_sum` to compare. A node of release 0.6 writes no loss row, and its reply read as if it had.

## Fix

The first round of a series reports a gap if a loss row is newer than the series' start. The reply's field is optional, and the command warns and names the manual step if it is absent.

A recovery number has no time, and a gap for every nonzero number would fail each new keyspace of a cluster that was ever recovered. So the plan of a recovery that may lose writes now has a dated row,
which each kept copy logs atomically with its new generation. A first round reads it in the recovered shards, and reports a gap unless the keyspace was created over 0.5 s later.
The last round's `recovery_sum` in the label was rejected: a new archive has none, and it would also fail the keyspaces created after the recovery.

## What remains

Release 0.6 records neither an accepted loss nor the time of a recovery. If no node has a clock, the row has the latest closed timestamp, which may precede a keyspace's creation.
A recovery from two undetected old disks counts as lossless, so it has no row; a tester (a model) then restored 100 of 200 rows without a warning.

## Cost

As after a later round, the times between the creation and the next base copy cannot be restored, also if the recovery lost nothing.
