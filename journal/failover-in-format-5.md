# Failover in format 5

**The designs of this entry are reasoned only. None is built.** [failure-latency.md](failure-latency.md) has the gains of their predecessors.

## Problem

With one node failed, requests should stay within 1.10 times the new minimum, which is 88 ms in east. These are the worst of 400 writes and
800 reads of one key in `RegionalFailoverTest`, in virtual time with 5% jitter and seed 1, at `bed1f00`. The fault hits the home replica
unless stated otherwise.

| Fault | Write and read in ms, first 1.5 s | Later |
| --- | --- | --- |
| Crash | 439, 209 | 84, 208 |
| Pause | 440, 207 | 84, 208 |
| Pause of an idle loop, after jitter | 750, 208 | |
| WAN links cut, through the home's node | 324, 114 | 63, 0 |
| WAN links cut, through neighbors | 282, 225 | 63, 0 |
| Runs 1 ms in 100 | 160, 180 | 160, 180 |
| Slow disk | 87, 0 | 87, 0 |
| Crash of a neighbor | 63, 0 | 63, 0 |
| Crash of the nearer peer | 87, 0 | 84, 0 |

## Hedge delay and relay

`WriteCoordinator::receipt_latency_` expires a second after its last sample. `RelayTransport` selects a neighbor 15 ms after the longer round
trip, without today's minimum of 150 ms on a WAN, and its loop then resends and renews at once. A late timer must postpone that, as it does a hedge.

## Witnesses

1. A loop asks the two nodes of `cluster::list_neighbors` for a **grant** of 40 ms. One of the loop's shard ids routes the messages. Reads renew it.
2. A grant carries the age of the last revocation, and a random id of the witness's boot.
3. A renewal at the peers names both witnesses with those ids, or none while one does not answer.
4. A peer adds the names to its write replies, with the remaining time of its leases that name no or other witnesses. The existing field keeps the full time.
5. Once its write is durable, a coordinator whose home replica is silent revokes at both witnesses. It waits for the grants that they report under the named ids.
6. A read needs a grant that was valid at its arrival, and a peer lease that started after that grant's revocation.

A grant that precedes the revocation has expired by the acknowledgement. A later one counts only with a renewal that started after the write was
durable, and so covers it. The boot ids exclude both a restarted witness and a second process with its node id. A witness refuses for 50 ms
after a revocation. That costs nothing, because the holder needs a WAN round trip anyway, and it keeps a starved holder from delaying each write.
A revocation stops a whole loop's local reads for that round trip, so a home replica that is only busy must not cause one.

## Reads without the home replica

The earlier design listed pending entries and then asked their coordinators. This one needs no state per write:

1. The reader first asks its neighbors for their `committed` vectors and receipt floors, and for the range of request ids that those cover.
2. The read requires these floors. Its probes disregard the entries of those requests, and of other regions' coordinators.
3. Entries of the home replica's stream always count, because any coordinator's repeated attempt may have joined them.

A neighbor that does not answer is left out, and its entries are awaited as today. In a large region most are, unless the replicas name the
coordinators. A coordinator with a lost floor should send its age to the remote replica, instead of probing the whole shard.

## The first read

With witnesses a lease no longer delays writes, so a loop can hold it permanently. It renews with its statuses, and replaces the idle probe.
A loop that is being read should ask both peers: below the busy rate, the nearer one's failure sends its reads over the WAN until the next renewal.
