# K787: A restore has a table that was dropped just after its series began

- **State:** fixed
- **Found by:** a tester who aimed at point-in-time restore
- **Test:** `ArchiverTest.DropJustAfterTheStartOfASeriesEndsTheTable`

## Symptom

A table is dropped within 4 s after the archiver begins a series with a base copy. Every later restore has that table, empty, in 2 of 2 runs.

## Cause

The first round listed the table, but fetched the history only from the barrier on, which lies after the drop's notice.

## Fix

A series fetches the history from before its first listing. The barrier only delays the base copy.
