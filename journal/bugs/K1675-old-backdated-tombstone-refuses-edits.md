# K1675: A list that was inserted `USING TIMESTAMP` refuses edits by index for good beside writes of other rows

- **State:** fixed, with the remainder [K1676](K1676-backdated-list-refuses-edits.md)
- **Found by:** a tester (a model), as a regression of [F6](F6-update-by-index-shifts-after-backdated-write.md)
- **Test:** `DelayedStatementTest.UpdateByIndexOfOldListSucceedsBesideBackdatedWriteOfOtherRow`, `BackdatedDeletionTest.RepeatedUpdateByIndexSparesElementAfterMaximumBackdating`, `WriteConflictTest.BoundsRequestOfBackdatedDeletionExceptInBackfillStore`

## Symptom

Without a fault, `SET l[0] = x` got `WriteTimeout` in 57 of 57 calls while another row of the partition was written `USING TIMESTAMP`. The list had been inserted with that clause 11 s earlier.

## Cause

The insert leaves a list tombstone with an explicit timestamp. Only the write mark and the partition's highest version bounded the version of its request, and other rows raise both.

## Fix

A third bound: an ordinary table refuses a timestamp that is over 10 s below its request's version. A tombstone that is over 10 s below the edit's version is therefore of a lower request, which the edit's barrier orders.
The store's format selects the bound, not the table's present mode, because that can end between the deletion and the edit's next attempt.

Ignoring the tombstones of assignments is unsound: a backdated assignment between the reads of two attempts shifts the indexes as a deletion does.
