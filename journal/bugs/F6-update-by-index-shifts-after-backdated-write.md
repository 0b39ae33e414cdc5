# F6: One update by index overwrites two elements after a write USING TIMESTAMP

- **State:** partly fixed; one schedule remains possible by reading
- **Found by:** a tester (a model), for prepends; the deletions and assignments by reading
- **Test:** `DelayedStatementTest.RepeatedUpdateByIndexSparesElementAfterBackdatedPrepend`, `BackdatedDeletionTest`

## Symptom

`SET l[1] = 9` is acknowledged, another client prepends with a timestamp of a second ago, and a retry leaves `[0, 9, 9, 3, 4]` (ORDER.4).
A backdated deletion of the list, its row, a range or the partition does the same if it removes only the older elements.

## Cause

The check for shifted indexes skipped cells with lower versions, although their requests were later.

## Fix

A prepended element is dated by the request's version in its key.

A backdated tombstone does not show when it was sent. It refuses the edit if its timestamp is under 10 s older, and the attempt is late or finds an
element that another attempt may have updated. If that element has the edit's own microsecond, a tombstone of any age does, for the backfill mode.

Refusing every edit beside such a tombstone would fail a timely `SET l[0]` for 10 s after each `INSERT ... USING TIMESTAMP`.

## Cost

Those edits get `WriteTimeout` without effect.

## Remainder

Two attempts can still disagree if the backdated deletion falls between their reads, neither is committed when the other reads, and the
one that reads last is timely or the deletion is over 10 s old. That needs both attempts to stall. It has not been reproduced.
