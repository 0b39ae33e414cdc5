# An entry goes to all three replicas at once, and any two syncs commit it

## Problem

In 0.3 the origin synced and then sent, and all three replicas synced at once. A slow origin disk delayed every write of
its shards: the worst second took 885 ms at 20 IOPS. At low load each write cost three syncs.
[write-latency.md](write-latency.md) lists why that stayed: a peer would hold an entry that its origin may forget.

Virtual times are the worst of 400 requests in `ParallelWriteTest`, with 5% jitter. Real times are from a machine with a
load average of 25 to 130, unless stated otherwise.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Keep the order, and hedge when the origin's sync is late | Still two urgent syncs per write, and every hedged write waits for the slow replica's read lease. |
| Peers apply at once, and reads wait for a confirmation | Every read of a hot key waits. |
| A peer adopts an unconfirmed entry into its own stream | The origin needs no recovery. But a read floor or a gap can name the original position, which then stays empty until the origin returns, and pins the log. |
| The origin recovers its tail from both peers | A process crash during a peer's outage would stop the shard. |
| The origin fences its tail at one peer, and recovers it from that one | Chosen. |

## The protocol

An entry is applied only where it is known to be durable on two replicas. A peer learns that from the origin's
confirmation, from the other peer's status, or from a coordinator's read. If the origin is silent, the peer offers the entry
to the others, whose copy commits it.

The only conflict is between such an offer and the jump of a restarted origin. The tail fence decides it, like a Paxos
promise: a peer that has stored the fence takes no more unconfirmed entries, and reports what it holds. An entry that
committed without the origin is on both peers, so one report suffices. The fence travels in the statuses.

Sequences have no incarnation, so a confirmation must not be mistaken for one of an earlier boot's discarded tail. Runs
are therefore at least 2^21 apart, an origin is at most 2^15 entries ahead of its log, and a confirmation counts only within 2^20.

A crash of the origin between its fence and its jump leaves an entry that only one peer holds undecided until the origin
returns or is rebuilt. Probes that include it wait meanwhile.

## What the simulation found

| Bug | Rate |
| --- | --- |
| A fenced peer accepted an offer, because the offering peer's status had "confirmed" the entry. That another replica holds an entry commits it only if this one holds it too. | 1 in 1,300 seeds; the first 500 were clean |
| A resynchronizing replica waited for an entry that its fence refused, while the entry's origin waited for that replica. | 1 in 4,000 |
| The first fix for that exempted every fenced entry, which would lose one whose other copy was damaged. | Found by reading |
| An entry no longer carries the origin's disk position after its sync, so a disk restored just afterwards was not recognized as old. The origin then took its tail from the peer that lacked the entry. It now takes everything that either peer has applied. | 1 in 34,000 |
| After `recover` without the origin, nothing confirmed its last committed entry, and its copy was kept for ever. | 1 in 10,000 |
| A hash table's order made seeds irreproducible. | At once |

## Orphaned entries

In three `damage` seeds (124300203, 124300617, 104601019), two replicas stayed in `resynchronizing`. A dump of each replica's
vectors showed one cause. The origin had sent entries N and N + 1 to one peer and lost both in a power loss. Damage then took
N from that peer's log, which still reported N + 1. The others waited for it, and nobody could accept it without N.

| Option | Verdict |
| --- | --- |
| Wait for `tidemark recover` | The earlier behavior: one bad block and a power loss stopped a shard, although nothing committed was lost. |
| Report the contiguous end beside `logged`, and let each reader of `logged` choose | Resynchronization, tail recovery, rebuilds and probes would each need the rule. Not built. |
| Drop N + 1 during the replay | Loses an acknowledged write if N is intact on the other peer, whose copy of N + 1 is damaged. Not built. |
| **The holder discards N + 1 once both peers are fenced, past their log repair, and lack N** | Chosen. It needs no message and no stored field. |

If N was on two logs and both lost it, the [log repair](damage-repair.md) does not finish, so nothing is discarded. One
execution stays indistinguishable: N is damaged on one disk while the other disk goes back in time unseen by its peers and neighbors.

Reading the code for the same cause found two more stalls. An offer claimed that the predecessor of the first unconfirmed
entry was committed, so the other peer applied N + 1 beyond a gap that nobody could fill. And a resynchronizing replica
waited for everything in a peer's first status, even after damage had taken the only copy of it.

None of 2,558 `damage` seeds discarded an entry. With a fault that aims at this case (`lose_unsynced_tail`), 79 of 2,010 do, and all pass.

## Each change alone

| Change | Effect |
| --- | --- |
| Commit on any two syncs | With syncs of 400 ms on one node, writes take 88 / 150 / 150 ms (virtual; the minimum is 80 / 140 / 140). |
| The same commit: the origin's sync waits up to 25 ms, and the far peer's 4 ms | Three alternating runs at 3,600 requests/s, in a cluster's first seconds, when the log also writes zeros ahead: 19.9, 20.8, 18.5 to 11.3, 10.7, 11.2 KB of disk per write. CPU per request did not change measurably: 765, 659, 706 to 687, 695, 684 µs, and at 120,000 requests/s 53, 47, 44 to 50, 53, 51. After 100 s, one run each, a write took 6.0 KB against 0.3's 12.0 KB. That run's write p99 was 543 ms against 79 ms, which is undiagnosed; other work shared the disk. |
| Confirmations wait up to 50 ms for another packet | Not measured alone. They would add two packets to a write's four. |
| A busy origin queues the far peer's entries for 3 ms, and lazy timers share a 25 ms grid | At 120,000 requests/s 73, 75, 73 to 68, 76, 62 µs; at 3,600 no change. Identical binaries differed by as much. |
| Probes and leases skip entries of other partitions or regions | On the slow node, `LOCAL_QUORUM` takes 1.8 ms and `QUORUM` 63 ms (virtual). |
| Without the home replica, probe and read go together | 84 ms, and 87 ms for the first read (virtual), against 80 + 60 ms. |
| A local read after writes on two receipts names their entries, instead of probing | A hot key without its home replica: 209 to 95 ms (virtual). |
| A node without WAN links relays through a neighbor | 274 ms for the first writes, then under 66 ms (virtual). The first version lost its clock after 2 s, because a time server asked no neighbor for bounds. It also left the relay when the first link returned, which may explain 199 ms after a heal on separate machines. |
| The home replica completes a restarted coordinator's floor | A first read takes under 1 ms instead of 60 ms (virtual), and opens no WAN connection. |

## What bounds the missed targets

**A hot key without its home replica** takes 209 ms at `LOCAL_QUORUM` (virtual), and sets the p99 under skewed load. The far replica reports
writes of the last 80 ms, and cannot tell which are acknowledged. The near one may show them only after the two have
exchanged them, which takes 140 ms. One round trip needs a merge of pending mutations at the coordinator, or asking every neighbor what it has acknowledged.

**CPU.** At 3,600 requests/s, 63% is in the kernel, for packets, wake-ups and syncs. Letting the far peer's entry, sync and
acknowledgement wait for other traffic would save two of six packets. It was not built: the first writes after a failure of the
near peer would take 146 instead of 88 ms.

On a saturated cluster without WAN delay, a profile attributes roughly 7 to 10% of a write's CPU to holding, confirming and
summarizing entries.

**The first second of a failure** costs one [read lease](read-leases.md) if the application reads at `LOCAL_QUORUM`.
