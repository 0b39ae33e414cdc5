# Failover in format 5

**[The witnesses, the expiring hedge delay](lease-witnesses.md) and [other regional probes](regional-probes.md) are built. The designs of this entry are not**, and no commit or branch has
their prototype. [failure-latency.md](failure-latency.md) has the gains of their predecessors.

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

## Relay

`RelayTransport` could select a neighbor 15 ms after the longer round trip, and its loop then resend and renew at once. In a prototype, that timeout of 95 ms
broke `SerialStallTest`, so the minimum of 150 ms stays.

## Reads without the home replica

The earlier design listed pending entries and then asked their coordinators. This one needs no state per write:

1. The reader first asks its neighbors for their `committed` vectors and receipt floors, and for the range of request ids that those cover.
2. The read requires these floors. Its probes disregard the entries of those requests, and of other regions' coordinators.
3. Entries of the home replica's stream always count, because any coordinator's repeated attempt may have joined them.

A neighbor that does not answer is left out, and its entries are awaited as today. In a large region most are, unless the replicas name the
coordinators. A coordinator with a lost floor should send its age to the remote replica, instead of probing the whole shard.

Two rules without further messages would bound the wait less tightly. They are reasoned for east without its replica:

| Rule | Worst read |
| --- | --- |
| An applied entry covers the pending one of the same write in the other remote stream, and other regions' writes above the published floor do not count | 140 ms |
| Also, no entry counts whose version is above the credited upper bound at the read's arrival | 100 ms, but P10 would then depend on the reader's clock |

## The first read

With witnesses a lease no longer delays writes, so a loop can hold it permanently. It renews with its statuses, and replaces the idle probe.
A loop that is being read should ask both peers: below the busy rate, the nearer one's failure sends its reads over the WAN until the next renewal.
