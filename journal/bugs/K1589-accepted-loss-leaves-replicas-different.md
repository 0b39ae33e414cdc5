# K1589: `repair --accept-loss` can leave a deleted row on one replica only

- **State:** fixed
- **Found by:** the simulation
- **Test:** `RacingRepairTest.PeersAgreeAfterAcceptedLoss`

## Symptom

The replicas differed after the repair in 10 of 3,300 seeds of `eviction`, such as 51238.

## Cause

The damage uncovered a deleted row, whose tombstone only the evicted copy had. The faster replica merged both and purged them, and the evicted copy was deleted. The slower replica then merged no tombstone, and kept the row.

## Fix

After its merge, a replica asks both peers again. If one is intact by then, its records replace the merged ones. 5,000 seeds pass.

The first guess was that the slower replica lacked rows, and merging the first source again changed nothing. A dump of the stores showed that it had more.

## Cost

Two more calls per lost range.
