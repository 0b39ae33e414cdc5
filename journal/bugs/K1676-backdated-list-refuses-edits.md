# K1676: An edit by index of a list that was assigned `USING TIMESTAMP` fails beside writes of other rows

- **State:** partly fixed
- **Found by:** a developer (a model), as the remainder of [K1675](K1675-old-backdated-tombstone-refuses-edits.md)
- **Test:** `DelayedStatementTest.UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfOtherCells`, `BackdatedDeletionTest`; `UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfSeveralLists` is an expected failure

## Symptom

An edit by index got `WriteTimeout` without effect if its list was assigned or deleted `USING TIMESTAMP`, and both its partition and, with the clause, its table's shard were written meanwhile.
That ended 10 s after the timestamp. In a table that was created in backfill mode, it did not end.

## Cause

The tombstone does not store the version of its request, so it may have followed another attempt of the edit. Accepting the edit could change a second element ([F6](F6-update-by-index-shifts-after-backdated-write.md)).

## Fix

This entry first said that an exact check needs a new stored format. But the replicas remember the row, the columns and the request's version of each recent write, in order to clear late writes.
Where the other bounds fail, the edit sends that check for each row of its lists, with a window that only writes with an explicit timestamp can contest. A visible write has reached two replicas, so one of the two that answer has seen it.
Release 0.6 answers it alike. In the tester's load, 50 of 50 edits of such lists then succeeded.

## Cost

An edit that would have been refused takes one more round trip to the nearest region.

## What remains

The replicas remember a write of several rows, of a row and a static column, or a deletion of a range, as one of all rows of the partition, and a column by its id modulo 32. Such a write with the clause still refuses the edit.
So do the writes of the symptom if the edit is older than the replicas' memory, which is 2.5 s, or less in a busy shard.
