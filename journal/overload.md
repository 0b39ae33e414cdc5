# Keeping the memory limit, and goodput under overload

[overload-recovery.md](overload-recovery.md) covers the work that retries, late writes and hedges add to an overload.

## Problem

Three symptoms had one cause: the node admitted work by constants, not by what it could hold or finish.

| Symptom in release 0.2 | Measured |
| --- | --- |
| The memory limit was exceeded | 520 MiB with a limit of 256, under 64 concurrent writes of 1 MB; 347 MiB in [the long run](throughput.md) |
| Goodput collapsed on a slow disk | Three nodes on one disk capped at 45 MiB/s, 32 concurrent writes of 1 MB: 17 succeeded in 32 s and 239 timed out. The disk allows 15 a second |
| A bulk load was refused part of the time | The only signal from the store was "overloaded" |

[docs/memory.md](../docs/memory.md) describes the result, and [admission.md](admission.md) how release 0.6 replaced the shedding. Figures are single runs unless stated otherwise.

## Memory

| Option | Verdict |
| --- | --- |
| Charge every allocation to one account | Rejected on paper. A write has up to eight copies in five modules, and RocksDB's transient memory would still be missing |
| React to the resident size alone | Rejected: by then the work is admitted, and caches would starve requests |
| **A share for each bound, with admission at the entry node, and a monitor for the allocator** | 520 to 198 MiB in the run above |

Bounding the running requests at the entry node bounds every later queue, so those queues only need limits for traffic from
other nodes. The parts were not measured apart, but a heap profile near the peak shows why the monitor is needed: 101 MB were
allocated, and the resident size sat at the purge threshold of 131 MiB. Huge pages are off below 1 GiB, because an empty node
had 12 to 18 MiB of them.

Peak resident MiB of the fullest node, with a load on two regions while the third fails, on a loaded machine. No request failed.

| Limit and load | Loading | Third node paused for 12 s | Its catch-up | Its restart | Its rebuild |
| --- | --- | --- | --- | --- | --- |
| 128 MiB, 40,000 uniform updates/s | 86 | 87 | 85 | 86 | 96 |
| 160 MiB, 20 writes/s of 1 MB | 131 | 120 | 119 | 115 | 125 |

**A wrong guess.** The new test reported 274 MiB under a limit of 160, and large reads were blamed: a read holds one block
of every level 0 file, and 16 workers for each loop may do so at once. The real cause was that the test's cluster had been
started with 512 MiB. `LargeReadScope` and the estimate of response sizes stayed, because nothing else bounds those paths, but
no run has shown their gain.

**The cost.** The store's share fell from 50% of the limit to 45% of what the fixed part leaves: from 128 to 99 MiB at a limit
of 256. With small rows and few tables, half of the limit stays unused, because the shares of the catalog, the prepared
statements and the requests are not lent to the store.

**Not bounded by a share:** the state of each client connection and each tenant, the bodies of restore requests, and results
without paging (up to 128 MiB). They count towards the monitor's 90%, which slows the node but frees nothing.

## Admission

| Option | Verdict |
| --- | --- |
| Refuse by the age of the log's queue | A burst finds the queue empty. It also misses slow followers and slow links |
| Queue at the origin | The entry node would take the missing receipt for a failure, and send the write to both other replicas |
| Slow the log down when compaction lags | One pipe for all writes, but every tenant would then get the bulk loader's latency |
| RocksDB's own write delay | It charges each attempt of a nonblocking write, so retries every few milliseconds turned the delay into a stop. It is now off |
| **A window at the entry node, from Little's law** | Sees every bottleneck, and the excess waits where it costs nothing |

[Fair scheduling](fair-scheduling.md) rejected a window that follows latency, because the loss of a region looks like a queue. This
one ignores latencies below 400 ms, which no round trip reaches. It belongs to the node and not to a loop: with one 1 MB write
for each loop, 8 loops would again exceed the timeout. The origin has a second window with a target of 900 ms, since 300 entry
nodes at their minimum can overload one replica.

On the capped disk, for 25 s:

| Build | Writes/s, of 15 | Timeouts | Seconds without a success |
| --- | --- | --- | --- |
| Release 0.2 | 0.5, while loading | 239 | Not recorded |
| With the windows | 12 | 11 | 4 |
| Also with `strict_bytes_per_sync` | 13 | 0 | 1 |
| Also with the later changes; three runs of 30 s | 14 | 0 to 1 | 0 to 2 |

The disk wrote 44.8 MiB/s in all but the first. The gap of four seconds was a flush: without the strict option RocksDB only
starts write-back, so the log queued behind whole table files. Seconds are those in which the requests were sent. The clients'
other requests waited for a second and were refused without effect: 32 in flight at 13 a second need 2.5 s each.

Small writes had collapsed too. At 200,000 a second on that disk, release 0.2 completed none and reached 725 MiB; now 57,000 a
second succeed. That client keeps up to 32,768 requests on a connection, so some waited in its socket for 20 s and timed out there.

## Pacing

The store reports a pressure from 0 to 1, and each tenant's rate falls exponentially with it, so no capacity has to be known.
Loading ten times the memory limit then ran at 70,600 writes/s with no refusal, and at 42,600 in the slowest second. A second
run had 70 refusals, probably because the lowest rate of 64 KiB/s kept requests waiting for a second; it is now 256 KiB/s. A load of four times the limit was not refused by release 0.2 either, in one run.

The pressure is that of the entry node's own store. A node whose disk alone is slow therefore slows its own clients, although the
other two replicas could take their writes. Using the median of the three replicas would avoid that, and is untried.

`wait_for_flush` sealed all open buffers at once, which could by itself exceed the budget for sealed buffers. For that moment
the replica refused writes and dropped its peers' entries. Open and sealed buffers are now judged together.

## Shedding

Backpressure alone fails against an open loop. With 40 tenants at three times the capacity, requests aged in the sockets past the client's
timeout of 2 s, and no tenant ever exhausted its own credit.

| Step | Goodput | Machine |
| --- | --- | --- |
| Backpressure only, with P9's dated writes | 7% | Busy, one run |
| A budget per iteration for all tenants; old requests make a connection refuse what overflows its queue | 61%, with timeouts and stalls | Idle, one run |
| A shedding connection also skips late requests while its socket has a backlog | 74% | Idle; other changes lie between the two commits |

Always refusing the excess was rejected, because it fails bulk loaders. Refusing only by age was rejected, because a client that lags by
itself would get nothing. One threshold of 750 ms refused a tenth of the writes of a Python client with 1,500 in flight on a starved machine,
so without a large backlog it is 1.5 s.

`make bench-overload ARGUMENTS="--factors 3 --seconds 20"` at `40cf6b3`, with three nodes of one core on an idle 32-core machine:

| Closed loop, writes/s | Goodput at three times that | Refusal p50 / p90 / p99, ms |
| --- | --- | --- |
| 177,800 | 131,000 (74%) | 15 / 34 / 456 |
| 180,400 | 116,800 (65%), with 157 s of steal time | 19 / 185 / 590 |
| 180,600 | 133,800 (74%) | 16 / 38 / 555 |

No request timed out. In two runs the client had no free stream for under 0.5% of its requests. The target of 90% is missed.

The slow refusals are probably those of the intervals in which shedding ends to test the client. In profiles on the busy machine,
decoding and refusing took 2 to 9% of a node, and the scan threads, which P9's conflict searches for late writes use, 8 to 16%. The node with
the slowest loop also hedged most of its writes.

## The signals as built

| Signal | Where | Response |
| --- | --- | --- |
| Writes take more than 400 ms, time out or are refused by replicas | Coordinator | The bytes of running writes shrink to what finishes in 400 ms, and to no less than one 1 MB value. They double with each faster round trip. |
| Flushes or compactions are behind: `store_write_pressure` is above 0 | Coordinator | Each tenant's writes are paced, from 128 MiB/s for each loop down to 256 KiB/s at a pressure of 1. |
| Commits take more than 900 ms | Home replica | Writes beyond what commits in that time are refused, and go to another replica. |
| The write buffers or the log's queue are full, or the disk is | Any replica | It takes no writes, and catches up afterwards. |

A tenant with less than 64 KiB in progress on a loop is not held back by the first rule, and the second slows only the
tenants that write faster than its rate.

## Reading ahead

Once late writes were held until a conflict search had cleared them, overload became a collapse. The figures are single runs of 6 s of
`bench/overload.py`'s load at 400,000 writes/s, on eight reserved cores of a loaded machine. The closed loop reached 124,000 to 128,000.

| Build | Goodput | Refusal p50 / p99, ms | Client timeouts |
| --- | --- | --- | --- |
| Before, three runs | 127,000, 45,000, 28,000 | 25 to 239 / 1,570 to 1,730 | 260,000 to 1,070,000 |
| Read-ahead | 136,000 | 14 / 38 | 0 |
| Also with the status lookup below | 123,000 | 16 / 33 | 0 |
| Read-ahead, one connection per node instead of six | 131,000 | 11 / 77 | 0 |
| Read-ahead, 40 connections, each judged alone | 59,000 | 218 / 1,560 | 640,000 |
| The same, judged with the node's total backlog; two runs | 104,000, 93,000 | 31 to 51 / about 1,000 | About 30,000 |

**The wrong guess** was that refusals are expensive. Decoding all input, refusals included, takes 9% of a node. The cost was in the
backpressure itself. A request that waits in the client's socket for 50 ms is late, and needs a search. While it waits for that it uses no
processor time, so the scheduler started more, and then thousands of searches began together.

A connection with small requests is now read until its queue holds half a second of work, so they get their versions on time. Shedding
begins from that queue, before any request is late. Separately, each search had built the statuses of all 256 replicas twice, which was
11% of the profile; with so few searches left, that fix shows no gain here.

The client was a second limit. At 480,000 requests/s its schedule lag had a p99 of 417 ms, because it formatted each refusal three times and
stored it in a map. After that fix the p99 was 2 to 150 ms at 400,000; the two were not compared at one rate.

**What remains.** With 40 connections per node the goodput is 75 to 82%, and the client uses 4.8 of its 5 cores, so the cause is not
separated. Requests above 2 KiB, and nodes whose memory holds under half a second of requests, still use backpressure and late writes.
