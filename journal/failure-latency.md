# Latency while a home replica fails

**Release 0.5 leaves out the witnesses, the regional probes, the expiring hedge delay and the earlier relay of this entry.** They only gained
speed, and the first two changed messages that release 0.4 had already fixed. Their code is in no commit of this repository;
[failover-in-format-5.md](failover-in-format-5.md) has the figures without them, and a new design.

Virtual times are the worst of 400 writes and 800 reads of one key in `FailoverTest`, with 5% jitter. Real times are single runs
of `make bench-faults` on a machine with a load average of 30 to 100, unless stated otherwise.

## Problem

With the faulty node in east, east's write p99 in the first second was 351 ms after a kill, 770 after a pause and 290 after a
cut of its WAN links. Reads without the home replica took 190 ms, and 299 through a paused coordinator. The targets are 88 ms,
and 188 with a paused coordinator.

Two reported misses were errors of the benchmark. Its "second after the heal" included the last 150 ms of the fault, which gave
184 ms. The "later" 283 ms of a pause was the end of the first second's wait, and the seconds after it had 190.

## The read lease

Writes that bypass a failed home replica waited for its [lease](read-leases.md). A lease from the peers cannot be much
shorter than 200 ms, because a renewal crosses the WAN. Only the last option was built.

| Option | Result |
| --- | --- |
| Renew at the peers every 30 ms | Still 150 ms or more, and four messages per shard and renewal. |
| One witness, renewed by a timer | A slow witness stops the local reads, and idle nodes pay. |
| A revoked witness refuses for a second | One revocation serves all writes, but a false suspicion sends a second of reads over the WAN. |
| Two witnesses, either of which suffices, renewed by reads. A grant reports the last revocation. | Chosen. |

A coordinator revokes only after its write is durable. By then a dead holder's 50 ms have usually passed, so the wait is one
round trip in the region. A grant before the revocation has expired by the acknowledgement. A later one is valid only with a
peer lease that started after the revocation, and that lease covers the write. A falsely suspected holder is therefore back
after one WAN round trip. A witness stores nothing, and counts its boot as a grant and a revocation.

| Alone | Before | After |
| --- | --- | --- |
| Worst write through a crash, virtual | 398 ms | 95 ms |
| First second of a kill | 351 ms | 133 ms |
| First second of a pause | 770 ms | 201 ms |

Before, the first writes of a pause took a nearly constant 565 ms, which a lease does not explain.

It costs about 25 round trips in the region per second and reading loop. In exchange, a busy loop renews at its peers twice a
second instead of eight times. A holder that fails together with a witness therefore delays writes by up to 0.8 s, not 0.4 s.

## A stale hedge delay

That constant 565 ms returned whenever a pause followed the jitter fault. A coordinator hedges after three times its average
wait for a receipt, and not at all if that exceeds half a WAN round trip. A token-aware driver makes it forward only during faults, so
the average still described the jitter, and each write waited for the 385 ms retry. The average now expires after a second.
Alone, the first second of such a pause went from 741 to 193 ms. My first guess was the lease, and so the table above overstates the
witnesses' gain for a pause: its "before" followed the jitter fault, and its "after" did not.

## Reads without the home replica

Both remote replicas log a bypassing write, and neither knows when the coordinator acknowledges it. A read waited for all such
entries of its partition.

| Option | Result |
| --- | --- |
| Exclude versions above the reader's clock | A version is the upper bound at the write's start, so this excludes only writes that start after the read. |
| The nearer replica acts as the home replica | 60 ms for cold keys, but 140 ms for hot ones. |
| Merge pending mutations into the result | Needs an overlay in the store, for ranges, limits and paging. |
| The replicas list those entries, and the reader asks their coordinators | Built. One round trip in the region, and only for a partition that is being written. |

A write has an entry in each remote stream, so an applied one covers the other. Entries of other regions' coordinators do not
count, except the commits of conditional writes, which any region may acknowledge.

| Alone, hot key, virtual | Worst read |
| --- | --- |
| Before | 208 ms |
| Asking the coordinators | 146 ms. A read that directly follows an acknowledgement reaches west after 80 + 30 ms, and europe's copy after 40 + 70. |
| The nearer replica waits 12 ms if it lists an entry | 84 ms |

The real p99 with a killed home replica went from 190 to 87 ms. A coordinator's first read of a shard still took 140 ms, because it
probed to complete its floor. A remote replica's lease now vouches for the floor, as the home replica's does. Such a read
also did not watch the home replica for silence, and took 1,022 ms (virtual) if that had just paused; it now takes under 89. Reads
through a paused coordinator went from 243 to 184 ms.

## A cut of the WAN links

The node waited 150 ms after the last message, and its origins then for their own resend timers. It now turns to a neighbor when
its oldest request is 15 ms overdue (20 in these runs), and resends and renews at once. The worst write went from 274 to 172 ms (virtual), and the
first second's p99 from 290 to 144 ms.

## The farther peer's delay

It may wait 4 ms to share a sync. It now syncs at once for 250 ms after it has completed a quorum. Beside a slow disk, the first
second went from 90 / 149 / 149 to 86 / 146 / 146 ms.

## The client's share

Without a fault, the median write took 62.3 ms and the median read 1.6. Disabling gocql's write coalescing gave 61.9 and 0.9.
Pacing the open loop with `nanosleep` instead of Go's timers, which corrects the measurement only, gave 61.3 and 0.6. Cassandra gets
the same client. The machine was too noisy to compare the p99.

## The second after a long pause

Some writes through the resumed node took 122 ms. I suspected the clock, late writes and closed timestamps. Logs showed that both
peers reported gaps until one second after the resume: commits that had spanned the pause had raised the resend timeout to its
maximum, and entries were lost, probably in connections that the peers had closed. Such commits are no longer sampled. Alone, that
second's p99 went from 104 to 132 ms in most runs to 85 ms in three.

## An idle machine

8 cores, `f28cf1d`, which precedes the last change: `make bench-faults ARGUMENTS="--systems tidemark --fault-seconds 4 --warmup 2 --repeats 2"`.
East's p99 as the median (worst) of two runs. West and europe stayed under 150 ms, also without east. No request failed or was stale.

| Fault | Writes, first second | Later | After the heal | Reads |
| --- | --- | --- | --- | --- |
| None, whole run | | 64 (65) | | 2 (2) |
| Slow disk | 82 (83) | 82 (83) | 64 (65) | 2 (2) |
| CPU starvation | 184 (186) | 281 (282); other coordinators 66 | 77 (83) | 186 (187) |
| Jitter | 152 (153) | 155 (155); other coordinators 65 | 76 (76) | 156 (158) |
| WAN links cut | 146 (160) | 64 (65) | 64 (65) | 32 (62) |
| Pause | 183 (183) | 185 (187) | 123 (123) | 183 (184) |
| Kill | 106 (108) | 82 (83) | 72 (80) | 82 (82) |

With 0.5% real packet loss (`bench/packet_loss/run.sh`, three nodes, `3badc4d`, one run), the write p99 was 63 / 63 / 84 ms at 3,000
writes/s and 82 / 78 / 106 at 30,000. The target is 90 / 90 / 120.

## What bounds the remaining misses

| Row | Bound |
| --- | --- |
| First second of a kill | The writes that the dead coordinator held are up to 60 ms old, and the driver's retry takes 82. They are 2% of the region's second with three nodes per region, so the p99 is about 110 ms. With seven or more nodes they are under 1%. |
| First second of a WAN cut | No answer is overdue before 80 ms, and the resend takes 60. Only sending every entry through a neighbor too would avoid that, for twice the WAN traffic. |
| A starved or jittery coordinator | The request waits in that node. gocql has no latency-aware routing, and speculates after 100 ms. That explains 185 ms. The worst second of CPU starvation rose from 191 to 281 ms during this work, in episodes that were not traced. |
| Reads in the first second | A partition with an unconfirmed entry of the failed origin waits 300 to 800 ms for the peers' offers. |
| Reads after a heal | The peers refuse a lease for a second after the last bypass, so reads probe for about 1.5 s. |
