# K1272: A DELETE among many writes of one timestamp makes those of other partitions fail

- **State:** fixed up to 16,384 partitions with one timestamp on one connection
- **Found by:** a tester (a model)
- **Test:** `ConnectionOrderTest.EvictedDeleteRefusesOnlyWritesOfItsPartition`

## Symptom

119 of 400 pipelined statements with one timestamp got `WriteTimeout`. The fix of F3 raised the threshold from 256 writes to over 512, which one `DELETE ... IN` still exceeded.

## Cause

A write that `OrderedWrites` had evicted counted as a write of every partition.

## Fix

A timestamp's evicted writes leave their highest position for each partition. Only beyond 16,384 partitions do they count for all, which bounds the memory and errs toward a refusal.

## Cost

Up to 1.3 MiB for such a timestamp, while one of its requests is unanswered or may still take effect.
