# K550: Simultaneous automatic replacements can overfill their targets

- **State:** fixed
- **Found by:** a review of the code
- **Test:** `RebalanceTest.LostRackIsReplacedOnlyAsFarAsItsReplicasFitTogether` in `tests/unit/cluster/rebalance_test.cc`

## Symptom

Several nodes of a region that failed together were all removed, although the others had room for the replicas of only some.

## Cause

The automatic replacement checked each member's replicas alone against the free space, and no check counted the moves that were running.

## Fix

It checks the replicas of all leaving members of the region. A running move counts as a whole replica.
