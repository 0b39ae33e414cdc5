# K1741: `node replace` accepts a spare that is too small for a node with large partitions

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `RebalanceTest.ReplacementNeedsSpaceForTheStoreOfItsSource`

## Symptom

A node with 96 MiB in one partition was replaced by a spare with 57 MiB above its reserve.

## Cause

Each replica counted with the cluster's mean size.

## Fix

It counts with the mean of its source node if that is higher.

## Cost

Nodes report no sizes of single shards. The check can therefore still pass if one large shard goes to one of several targets, or if the source is down.
