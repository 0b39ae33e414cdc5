# K784: A restore lacks the part of a batch whose table was truncated later

- **State:** fixed
- **Found by:** a tester who aimed at point-in-time restore
- **Test:** `FencedPartTest.EntersTheHistoryBeforeItsIntentIsRemoved`, `QueryEngineTest.RefusesLoggedBatchWhoseHistoryWouldLackADiscardedWrite`

## Symptom

A coordinator is killed with committed batches over two tables, and one table is truncated or dropped before they are recovered. A restore to a time between
the kill and that statement had 7 to 10 batches only in the other table, in 2 of 2 runs.

## Cause

The history is made from logged mutations, and an origin logs no part for a fenced store. A coordinator also omits the writes of a batch that precede a truncation.

## Fix

Whoever finds a part fenced writes its history row directly, before the intent is removed. A batch that would be omitted in part is refused.
