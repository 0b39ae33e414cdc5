# F60: Batches of many partitions take small nodes past their memory limit

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `AmplifiedWriteTest.EachPartitionOfAWriteCounts`

## Symptom

With 100 logged batches of 100 partitions in flight on each node, nodes with a limit of 128 MiB reached 133 to 150 MiB.

## Cause

The overhead of rows and partitions counted only from a total of 128 KiB, which such a batch stays below. Its intents and reservations never counted.

## Fix

Every write of several rows counts that overhead, and a logged batch 512 bytes more for each shard. The estimate for the tenant's next requests rises as soon as
one is built, so that a burst waits in the queue instead of timing out on memory. The nodes then peaked at 112 to 116 MiB, and no batch failed.

## Cost

Fewer batches run at once: about 18 of that size on a node of 128 MiB, and 350 by default.
