# K460: A conditional list edit misses an acknowledged batch with a lower version

- **State:** fixed
- **Found by:** the simulation (`cql` on `6542dca`)
- **Test:** `ReservationTest.OvertakenWriteIsRefusedForTestedColumn` and `ConditionWaitsForReservationOfTestedColumn` in `tests/simulation/reservation_test.cc`

## Symptom

With round trips above 200 ms, in a cluster that began in format 4, an unlogged batch inserts `a = 222, l = [222, 223]` and is acknowledged
4.5 s later. Meanwhile `SET a = 234` succeeds, and then `l = l - [222] IF a = 234` applies. The row ends with `a = 234, l = [222, 223]`. The
value of `a` puts the batch before the removal, so no order explains the list.

## Cause

The batch waited for its connection, so it took a [reservation](../reservations.md). That was compared only with what the conditional write
changed, and the removal found no element to delete. The assumption was that a conditional write with disjoint changes can be ordered first.
It cannot if it follows a third write that overwrites a part of the reserved one. `SET b = 1 IF l = [5]` had the same defect.

## Fix

The footprint of a conditional write includes the cells that it tests, among them the lists that it edits. An existence test covers its whole row.

A tombstone at an unused key, for a removal without a match, also made the seed pass. It was dropped because it does nothing for conditions.

## Cost

A conditional write now also waits for the reservations of the columns that it only tests, and refuses the lower writes to them that it overtakes.
Continuously overlapping list edits or logged batches of a row can thus keep its `IF EXISTS` from being applied. That rate was not measured.

## Evidence

One seed of several thousand: 200855 on `6542dca`, which passes with the fix.
