# What still amplified an overload

This continues [overload-recovery.md](overload-recovery.md) and [admission.md](admission.md). **All figures are single runs on six cores of a shared
machine with a load average of 100 to 250**, on the reference WAN. Its speed varied by up to 1.5 times between minutes, so two builds ran at the same time on the same
cores where a table says so. No run had a wrong answer.

## A collapse at 60% of the capacity

15 nodes on two cores completed 20,000 uniform writes/s in a closed loop. Offered 12,000 with three attempts and speculation after 200 ms, and no
fault, they completed 2,100. Two rounds, each with two builds at once:

| Round | Build | Successes/s at 12,000 | Attempts/s | Searches/s | Successes/s at 18,000 |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 2,102 | 44,100 | 5,084 | |
| 1 | Reads in portions | 6,354 | 42,200 | 2,598 | |
| 2 | Reads in portions | 11,855, p50 573 ms | 26,900 | 727 | 13,378 |
| 2 | Also the retry gate | 12,040, p50 162 ms | 14,300 | 104 | 17,880 |

### The node made its own writes late

A write is timely by its arrival, which the kernel records. But a read reports only the arrival of its last segment, so a loop that was 130 ms
behind dated all but the last 30 ms of a socket's requests too late. Each then cost a check in another region.

| Option | Verdict |
| --- | --- |
| Poll the clients' sockets inside long iterations | Not built. It does not help a process that is not running |
| A thread that records the socket's length | Not built: a lock and a wake-up for each connection |
| **`recvmmsg` into portions that grow by a fifth** | One system call as before, and only if the previous bytes are over 5 ms old |

TCP merges up to 17 acknowledged segments into one buffer, with the last timestamp. With a segment every 2 ms, read after 130 ms, 10% of the bytes were
still dated over 30 ms late, instead of 77%.

### Retries kept the latency above the speculation delay

Even a retry that joins costs a statement and two messages. One whose first attempt still waits in a queue is logged too, and one that has waited for 2.5 s needs a search.

| Option | Verdict |
| --- | --- |
| Admit retries by the lateness of the loop's timers | Rejected on paper: on a machine that others starve, a failover would get 60 retries/s |
| Charge a budget only for retries that join | Rejected on paper: with speculation below the usual latency, it also refuses those that a dead coordinator needs |
| Judge at the coordinator | It may see only the retries of a hot shard, and would have to know whether the home replica runs |
| **The home replica compares the retry's age with its median write** | It sees every coordinator's queue, and a dead one refuses nothing |

**The cost:** while a home replica is slow, a call whose first coordinator has died can lose its retries too. A retry also waits for at most 1 s in its tenant's queue; that was not measured apart.

On 300 machines at 13,700 writes/s per shard, the 1,024 remembered writes covered 75 ms, and a third of the checks became searches
([where-time-goes.md](where-time-goes.md)). A busy shard now remembers 0.6 s. Only the unit test shows that gain.

## Three times the capacity

Three nodes on one core, 40 tenants on 4 or 6 connections to each, and 80,000 to 100,000 writes/s against a closed loop's 22,000 to 25,000.

| Build | Successes/s | Refusal p50, ms | Finding |
| --- | --- | --- | --- |
| Before, with a client that lagged by 0.1 to 0.7 s; three runs | 10,300 to 22,700 | 127 to 1,880 | 50 to 90% of the refusals had built a request |
| Lanes limited by length; late requests refused from their timestamp alone | 15,300 | 7,766 | With a punctual client, **shedding never began** |
| Arrivals counted by their time of sending | 11,500 and 10,600 | 5,374 and 6,111 | **The wrong guess**, or not the main cause |
| All tenants served and sampled in each round | 26,300 from the fourth second | 79 | |

A round gave 64 requests each to four tenants, so with iterations of 50 ms a tenant's turn came every half second, which reset its samples.
The refusal path is now 2% of the profile, and replication and storage have 39 to 43% of it, against 41 to 42% in the closed loop.

With 1,000 tenants, one request in each of 4,000 lanes waited for longer than the limit of 250 ms, and the goodput was 66%. The lanes of a tenant now share that one request.
That gave 23,000 from the third second, against 17,600 in the closed loop of the same run.

One shard of nine nodes, with its replicas on one core, was offered 100,000/s with three attempts and speculation after 200 ms, alternately with a closed loop of 8,000:

| Closed loop, writes/s | Successes/s of the open loop | Refusal p50 / p99, ms |
| --- | --- | --- |
| 19,200 | 21,800 | 84 / 541 |
| 23,400 | 25,900 | 64 / 279 |
| 25,500 | 33,500 | 61 / 279 |

The open loop is probably faster because the shard's other coordinators, on other cores, take a part of its statements.

## Recovery

30 nodes, of which three pause for 5 s, with speculation after 200 ms:

| Node cores | Writes/s | Result |
| --- | --- | --- |
| 4 | 16,000 Zipf | The median was below that of before within 3 s, and failures ended by then. The p99 before the fault was 2.1 s, so that rate was at the capacity |
| 2 | 4,500 uniform; three runs | Median 112 to 120 ms before, and 103 to 116 ms at the end. 126 to 156 writes failed |
| 2 | 8,000 uniform | 168 ms before and at the end |
| 2 | 7,000 uniform; three runs, at a higher load average | **Once 150 ms before and 230 ms at the end**, without failures then. Twice overloaded before the fault, as the earlier code was |

90 and 300 nodes were not run.

## Another tenant beside a hot shard

Nine nodes, with the shard's three replicas on one core, which complete 25,000 to 40,000 writes/s. The other tenant's p99 alone is 102 to 108 ms; the cells have its range over the last
four seconds, and the hot tenant's successes/s.

| The hot tenant offers 80,000/s | Paced by its coordinator's loop only | Also by the latency gap |
| --- | --- | --- |
| Token-aware, three attempts | 280 to 499 ms; 38,100 | 109 to 204 ms; 12,000 |
| Random routing; two runs of the second build | 153 to 217 ms; 41,700 | 132 to 231 ms; 32,700, and 110 to 132 ms; 24,900 |

A refused attempt is repeated at once through another node, which forwarded it past the home replica's pacing. The pacer now also compares the tenant's write latency with that of the other
tenants on its loop. A base of the lowest latency was rejected on paper, since the loss of a region looks like a queue. In virtual time, the replica's queue has a p99
under 6 ms at over 70% of its capacity; without the damping term it was 7.5 ms.

With a quota of 3,000/s and 30,000 offered, the hot tenant completed 9,000 over three regions. The other's p99 was 98 to 121 ms on one shard, and 93 to 110 on all, against 107 alone.

## A loader

Five million rows with 16,000 in flight took 116 s on three nodes, without a failed request. 0.4% of the writes were late.

## A counter that is folded

`counter:hottest` at 10,000/s on three nodes of one core: one of two runs, each with two or three folds, refused 6,500 writes in three consecutive seconds. No write was late. In the other, a
node rose from 0.45 to 0.97 cores for the 3 s in which it folded 305,000 increments. So the fold saturates the core, because its steps follow each other without a pause. A pause after each step, until
the next horizon arrives, should end that. It was not built.

## What stands in the way

- **A coordinator without a backlog is not paced.** With random routing, seven of nine loops fell to their lowest rate, and the other two then kept the replica busy. In a large
  region the hot tenant dominates no loop at all. That needs a signal from the replica that names the table.
- **A slower follower.** When one replica had a third of the others' CPU time, their entries filled its sockets, and its own writes' acknowledgements waited behind them. The other tenant's p99
  was 1.2 to 1.8 s, and 102 of its writes failed. Acknowledgements would have to overtake entries, or the follower drop entries and catch up later.
- **The first 2.5 s** of an overload are spent on telling it from a loader. So the other tenant's p99 is 230 to 700 ms in the first two seconds.
- While a region's time servers are paused, 54 to 75% of all writes are late and checked, which takes a second round trip.
- A process that loses the CPU gives 5% of its timely writes a reservation, of 12 messages each.
