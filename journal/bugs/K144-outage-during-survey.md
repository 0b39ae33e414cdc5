# K144: A disk outage that ends during a survey condemns a whole file

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/unit/storage/table_salvager_test.cc`

## Symptom

All blocks of an intact table file counted as lost after an outage of more than 5 seconds (P12.3).

## Cause

A file of which nothing is readable gets 2 minutes, and one that is partly readable 5 seconds. When only the last reads
of a survey succeeded, the short timeout applied to the time of the whole outage.

## Fix

The timeout starts again when a file becomes partly readable.

## Cost

None. No format or protocol changes, so it holds before finalization.

## Evidence

`OutageThatEndsDuringSurveyLosesNoBlock` failed without the fix, and passes with it. It was not run on real processes.
