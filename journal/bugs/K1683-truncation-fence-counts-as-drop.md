# K1683: A table that is lost just after a truncation loses its definition copies

- **State:** fixed
- **Found by:** a review of the fix of K1682
- **Test:** `FenceCollectorTest.KeepsTheCopiesOfATableThatIsLostAfterATruncation`

## Symptom

A table is truncated, and a recovery loses its descriptor before the fence is collected, which takes about four minutes. The collector then removes the copies of its added columns of user-defined types, so a later export with an older schema omits those columns. Shown only in a unit test. Release 0.6 removes no copies.

## Cause

A truncation and a drop write the same fence, so a fence without a descriptor counts as a drop.

## Fix

The fence of a drop also sets attribute 1 of its row, and only such a fence lets the collector remove definition copies. A truncation and a recovery write plain fences.
Any fence without a descriptor still removes the floor, as in release 0.6. The cell merges with the plain fence that each replica applies locally, also in release 0.6.

A second fence of generation 0, as a keyspace has, was rejected: it doubles a drop's writes, and the collector could remove it while the descriptor is still dropping.
A higher version for the row marker failed, because a read does not return the marker.

## Cost

One empty cell per fence. The copies of a table that release 0.6 drops stay on disk.
