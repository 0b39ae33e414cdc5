# K785: A restore lacks the part of a late batch that was overwritten

- **State:** fixed
- **Found by:** a tester who aimed at point-in-time restore
- **Test:** `LateBatchTest.SupersededPartIsOmittedOnlyWithoutHistory`

## Symptom

A batch arrives 500 ms late, and one of its partitions is overwritten within 80 ms. It is acknowledged. A restore to a time between the two writes has only
the other part, in 5 of 6 trials, without any fault.

## Cause

A superseded part is not logged, so it has no history. The history's design assumed that every acknowledged write is logged.

## Fix

With a history, a batch whose parts are only partly superseded is refused without effect. Recording the omitted part instead would need an intent for a row that
no table receives.
