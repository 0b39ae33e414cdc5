# K831: After a heal, gossip connects each node to every node of the other side

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `MembershipTest.HealedPartitionConnectsFewPairs`, `MembershipTest.RestartedMemberDoesNotShowItsRegionAsLive`

## Symptom

The heal of one region took 85,000 TLS handshakes, on the thread that also serves the clock. Five seconds after it, the median uncertainty was 167 ms instead of 70, and
214 writes failed in the other regions.

## Cause

A member became live only by answering this node's own probe. That is 20,000 pairs, and often both sides dial. The other handshakes are those of the
coordinators' links, which they had tried during the partition.

## Fix

If over 12 members of another region are down and one of them answers, the node takes that member's word for the rest. The member must have run since before it
was found down, which its messages now show. Otherwise the first node of a region to restart would vouch for those that have not. A member that failed late in the partition
can be shown as live until the next hint and five probes; no quorum depends on that. In the simulation of 300 nodes, 8,022 pairs exchange gossip in the 15 s after a heal, instead of 29,405. The coordinators' links still reconnect.
On 300 machines the handshakes fell only to 68,000, and the uncertainty and the failures did not fall ([K832](K832-slow-replica-fails-writes-in-partition.md)).
