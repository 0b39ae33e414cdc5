# K1251: `repair --accept-loss` restores rows of a dropped table

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `EvictedCopySuppliesNoRowsOfDroppedStore` in `tests/simulation/absent_replica_test.cc`; the expected failure is `DamagedPeersTest.AcceptedLossRemovesUncoveredRowsOfDroppedStore`

## Symptom

After the repair, `verify` failed with "data remains after the store was reclaimed".

## Cause

Only the fence kept those rows out. The bad block held it, and the evicted copy had never received it.

## Fix

A merge of remnants omits the stores that the receiver's lifecycle journal records as dropped in the shard, whatever the source.

## Cost

Such a merge copies each chunk once more. A receiver of release 0.6 still imports the rows. Dropped rows that damage uncovers in the
receiver's own store, where it also takes the fence, are not removed by the merge; `recover --drop-orphaned-stores` removes them.
