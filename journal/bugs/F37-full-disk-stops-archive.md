# F37: One node's full disk stops the archive of all keyspaces

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `TwoReplicaClosureTest.FullDiskDoesNotStopClosedTimestamps`, `TwoReplicaClosureTest.HungDiskDoesNotStopClosedTimestamps`

## Symptom

While one node had a full disk, `tidemark archive` completed no round: "the closed timestamp of shard 0 does not advance". The cluster acknowledged writes throughout.

## Cause

The node could not log a closed timestamp, but reported that it votes, so its peers never sealed its stream. A hung disk did the same.

## Fix

The peers seal a stream whose closed timestamp stays behind, whatever the cause ([design](../closing-with-two-replicas.md)). F35 and F36 were [K932](K932-archiver-waits-for-idle-shards.md).

## Cost

The round during which the disk fills can take about 25 s longer.
