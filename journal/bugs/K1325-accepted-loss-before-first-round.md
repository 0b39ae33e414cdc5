# K1325: `repair --accept-loss` before a keyspace's first round leaves no gap

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.AcceptedLossBeforeTheFirstRoundIsAGap`, `ArchiverTest.AcceptedLossBeforeTheCreationIsNoGap`; `RecoveryGapTest` has the expected failure

## Symptom

`restore --at` exited with 0 and had 1,498 of 1,500 rows. So it did, without any warning, if a node of release 0.6 had accepted the loss.

## Cause

A new series has no `recovery_sum` to compare. A node of release 0.6 writes no loss row, and its reply read as if it had.

## Fix

The first round of a series reports a gap if a loss row is newer than the series' start. The reply's field is optional, and the command warns and names the manual step if it is absent.

## What remains

A `tidemark recover` between a keyspace's creation and its first round still leaves no gap, so a restore lacks the writes that the recovery lost. A recovery number has no time, and a gap for every nonzero number
would fail the first round of each new keyspace in a cluster that was ever recovered. Proposed fix: store the last round's `recovery_sum` in the label, and copy it to new series; and record the time of a recovery for a new archive.

A node of release 0.6 cannot record a loss.
