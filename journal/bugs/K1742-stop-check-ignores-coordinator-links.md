# K1742: `status` misses a cut link inside a region, and `--can-stop` then permits a stop that fails requests

- **State:** fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `ClusterStatusTest.CutBetweenACoordinatorAndAReplicaPermitsNoStopOfItsPeers`

## Symptom

With one link between two nodes of a region cut, a node of another region could be stopped. Through one end of the link, 52% of the reads and 19% of the writes then got `Unavailable`.

## Cause

Nodes reported only their links to the other replicas of their shards, but a coordinator needs two replicas of every shard.

## Fix

A node also reports each link that its requests used in the last 15 s and that is down. Such a link to a node with votes makes the cluster degraded, and blocks the stop of that node's peers.
Probing all links was rejected: on 300 nodes, each status request would dial about 45,000 pairs for each event loop.

## Cost

A link that no request has used is not checked, nor is one of a node of release 0.6.
