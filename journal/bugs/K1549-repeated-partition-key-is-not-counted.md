# K1549: Writes of many rows under a long partition key exceed the memory limit

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F60
- **Test:** `AmplifiedWriteTest.PartitionKeyCountsForEachRow`

## Symptom

With 48 updates in flight, each of 350 rows under a key of 30,000 bytes, a node with a limit of 256 MiB reached 389 MiB, and another tenant's writes got `Overloaded`.

## Cause

A mutation holds its partition key once, and was counted so. A replica stores the key with each row.

## Fix

The write's size includes the key for each row.

## Cost

Fewer such writes run at once.
