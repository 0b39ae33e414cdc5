# K1676: An edit by index of a list that was assigned `USING TIMESTAMP` fails beside writes of other rows

- **State:** open
- **Found by:** a developer (a model), as the remainder of [K1675](K1675-old-backdated-tombstone-refuses-edits.md)
- **Test:** `DelayedStatementTest.UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfOtherRow` (expected failure)

## Symptom

An edit by index gets `WriteTimeout` without effect if its list was assigned or deleted `USING TIMESTAMP`, and both its partition and, with the clause, its table's shard are written meanwhile.
That ends 10 s after the timestamp. In a table that was created in backfill mode, it does not end.

## Cause

The tombstone does not store the version of its request, so it may have followed another attempt of the edit. Accepting the edit could change a second element ([F6](F6-update-by-index-shifts-after-backdated-write.md)).

## Why it is open

An exact check needs the request's version in the tombstone, or a write mark per row. Both change the stored format, and neither was built.
