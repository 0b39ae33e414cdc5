# K1461: A conditional append without a timestamp undoes a later conditional removal

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `UncertainArrivalTest.ConditionalAppendDoesNotUndoLaterConditionalRemoval`

## Symptom

`l = l + [7] IF EXISTS` waited in a paused node, and so did `l = l - [7] IF EXISTS`, which was sent 150 ms later. Both were applied, and the 7 remained in 13 of 80 lists
on one node and in 76 of 80 on two (P9.1, CAS.5). On one node, release 0.6 kept it in none.

## Cause

The removal found no element, so its claim had no cells. The proposer compares an operation with the removals that started after it, but since
[K1300](K1300-version-precedes-sending.md) it took the end of the arrival for that start.

## Fix

The operation carries the start of its interval, and the proposer compares it with the removals from there on, including those of the same round. 
In 80 pairs of each case, no acknowledged removal was undone.

## Cost

The append gets `WriteTimeout`, even if the removal is its own connection's or was refused. No new format: a proposer of release 0.6 ignores the field.
