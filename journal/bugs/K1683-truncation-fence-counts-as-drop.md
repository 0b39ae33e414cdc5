# K1683: A table that is lost just after a truncation loses its definition copies

- **State:** open
- **Found by:** a review of the fix of K1682
- **Test:** `FenceCollectorTest.KeepsTheCopiesOfATableThatIsLostAfterATruncation`

## Symptom

A table is truncated, and a recovery loses its descriptor before the fence is collected, which takes about four minutes. The collector then removes the copies of its added columns of user-defined types, so a later export with an older schema omits those columns. Shown only in a unit test. Release 0.6 removes no copies.

## Cause

A truncation and a drop write the same fence, so a fence without a descriptor counts as a drop.

## Fix

Not attempted. A table's drop needs a fence of its own, as a keyspace's has.

## Cost

None yet.
