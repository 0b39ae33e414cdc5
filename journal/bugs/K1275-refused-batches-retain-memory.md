# K1275: Timed-out writes of many partitions retain memory

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1122
- **Test:** `ConnectionOrderTest.RetainedWriteKeepsOnePositionForItsEvictedPartitions`

## Symptom

Hundreds of batches of 4,000 partitions that got `WriteTimeout` took a node to its limit of 256 MiB, until their connections closed (P13.1).

## Cause

The fix of [K1272](K1272-tied-delete-refuses-other-partitions.md) keeps a position per partition, and a write with an unknown outcome retained those without a permit.

## Fix

Retaining a write keeps 16 partitions, and merges the others into one position. Merging only the evicted ones still left 20 KB per write, and 225 MiB after a minute.

## Cost

After a timeout among the writes of one timestamp to over 16 partitions, a further one can be refused because of another partition.
