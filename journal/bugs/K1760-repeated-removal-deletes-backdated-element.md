# K1760: A repeated removal by value deletes an element that a later request added `USING TIMESTAMP`

- **State:** fixed
- **Found by:** a tester (a model), with random retries
- **Test:** `BackdatedElementTest`

## Symptom

`l = l - [1]` is acknowledged. Another client then appends, prepends or assigns 1 with an earlier explicit timestamp. A retry of the removal succeeded and deleted that element, in 15 of 15 trials, as in release 0.6 (P9.1).

## Cause

The element's version is below the removal's, so it passed for an earlier write. The fix of [F6](F6-update-by-index-shifts-after-backdated-write.md) covered only edits by index.

## Fix

A removal gets `WriteTimeout` without effect if it matches an element with an explicit timestamp whose request may be the later one. The key of an added element has that request's version.
For an assigned element, the removal makes the check of F6, without the search for shifted indexes, which would refuse concurrent removals from a backfilled list.

The first version also refused a removal that was pipelined behind the assignment with the same timestamp. So a follower, or a request without a timestamp, ignores the assignments up to its own clock reading.
That correction caused [K1805](K1805-paused-removal-deletes-backdated-element.md).

Skipping the element was rejected: the removal of a client whose clock is behind would then be lost silently.

## Cost

The removal of such an assigned element makes one more local read, and shares the remainder of [K1676](K1676-backdated-list-refuses-edits.md).
So in a table in backfill mode, 10 of 10 such removals failed while a backfill kept writing that column and a static one in another row of the partition. None did before this fix.
A tester also saw such refusals in the first second of a new cluster, and for a clustering key of 5,000 bytes, which exceeds the size of a check between regions.
