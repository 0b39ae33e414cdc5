# Queues, shedding and isolation at the front of a node

## Problem

| Symptom in release 0.5 | Cause |
| --- | --- |
| Unprepared writes to four keyspaces ran at a third of the rate for one, with as many refusals | They joined the queue of the connection's previous keyspace. A text that contained "if" also held back the writes of every table, so queues waited for each other |
| A loader with 16,000 requests in flight drew millions of refusals | A connection shed load once its backlog was half a second of work, whatever its client did |
| A hot shard at twice its capacity completed nothing, and failed a third of another tenant's writes | Latency passed the speculation delay, and each further attempt was a late write. Thousands ran at once, and stalled the replicas' loops |
| A rate quota grew with the region | Each node admitted all of it |

[docs/security.md](../docs/security.md#fair-scheduling) has the rules. All figures are from four reserved cores of a machine with a load
average of 30 to 300, with the nodes on two of them unless stated otherwise, and are single runs unless a list is given. The hot shard is on
nine nodes with the reference WAN, beside a tenant with 500 uniform writes/s whose p99 alone is 141 to 148 ms.

## The tenant of an unparsed statement

The lexer finds the table without parsing, which gives both the tenant and the footprint. Three nodes on four cores, alternately:

| | Writes/s | Refusals/s |
| --- | --- | --- |
| Before | 18,600; 18,400 | 21,300; 26,700 |
| After | 56,600; 62,100 | 0; 0 |

The two causes were not measured apart. With the nodes on two cores and a WAN, the old code showed the fault in only one of two runs.

## Closed and open loops

A closed loop must wait for up to 7 s without a refusal, and an open loop must be refused early. While a closed loop has not reached its
concurrency, the two send the same requests, so no rule meets both goals from the first second.

| Option | Verdict |
| --- | --- |
| Do not read the socket | Small requests fit into the kernel's buffers by the ten thousand, and then become [late](overload.md#reading-ahead). It remains the response to a lack of memory |
| Serve the newest request first | Rejected on paper: it starves a closed loop's oldest requests up to the age limit |
| Refuse only at the age limit | At three times the capacity that takes 10 s, and every answer is then 7 s old |
| Shed once requests have waited 1 s and those in flight still increase steadily | **The wrong guess.** A closed loop of 16,000 without token-aware routing got 43,000 refusals in 5 s: its requests accumulate at its slowest node at a steady rate |
| **The same, once that trend reaches the age limit within a second** | Shedding begins after 2.5 s at three times the capacity |

Requests in flight are counted at the time of sending, so the trend also shows when the backlog is in sockets. Three nodes that complete 59,800
writes/s in a closed loop of 16,000, without a refusal, completed 61,200 to 64,000 when offered 150,000 and shedding. On a single shard they completed 59,400
to 63,600 of 150,000, with refusals after 19 ms at the median and 106 ms at p99; its closed loop reached 19,700 to 67,900 per second. A closed loop of
65,536 still had 3,800 refusals among 210,000 writes, probably in its warm-up and of late writes; that was not traced.

**The cost.** A mild overload is shed late: after 35 s at 1.2 times the capacity, by calculation, unless retries speed up the growth.
A closed loop that is still ramping up at a wait of several seconds can be misjudged, and is then shed for up to 30 s.

A tester found three faults in the first version, all from the longer wait. A new session of a loader's role could not read the system
tables in time, so connections now take turns. A stopping node left queued requests unanswered, so a drain limits the wait to 1 s. Reads
were refused after a client's clock had stepped back, so a timestamp's age counts only while its connection was paused.

## The write window

Its target was 400 ms. For small plain writes it is now 1.5 times their latency on an idle node. That latency rises only if the smallest
window does not lower it: when every sample at a low load counted, the first burst raised the target from 150 to 240 ms in the unit test.
In that test's model, a bottleneck behind an idle latency of 100 ms now costs under 160 ms at full throughput. **No cluster run has shown a gain
from this alone**: where the processor is the bottleneck, the scheduler's rounds already keep the queue in front.

## Late writes

With speculation, the hot shard's other nodes receive only late attempts. Hot shard at 30,000 and 60,000 writes/s, for 4 s each:

| Late writes that a tenant may run per loop | Completed per second | The other tenant's failures | Its worst second's p99, ms |
| --- | --- | --- | --- |
| No limit, before [repeated attempts could join](overload-recovery.md) | 0; 0 | 1,347 | |
| 2,048 | 14,900; 11,000 | 222 | |
| 256 | 15,900; 34,900 | 0 | 451 |
| **128, growing while they finish within 250 ms**; three runs | 30,000; 19,200 / 30,100; 22,100 / 23,300; 31,000 | 0 | 470, 793, 270 |

Release 0.5's code, run alternately with the last row, completed nothing at 60,000, and failed 1,492 and 1,098 of the other tenant's writes.
In one run of the last row, 17,000 of the hot tenant's attempts timed out instead of being refused; that was not traced. The shard's capacity is about
30,000, so it keeps 63 to 100% of it under speculation, on cores that also refuse every attempt of the excess.

Four further runs of the final code shared their cores with a full test run. Three had no failure of the other tenant, and completed 21,200 to 22,500 at
60,000. **The fourth collapsed**, at a load average of 319: 357 per second, and 736 failures of the other tenant. Its cause was not traced.

A fixed low limit would slow a client whose writes are all late, so it grows while they are fast. They wait in a lane of their own, because
after a fault they would otherwise hold back their tenant's timely writes. The lane first caused a priority inversion, which a tester found:
timely list edits passed late appends, waited for them, and filled the write window, at which the round stopped. A round now skips every lane
without room, and one late write may always run.

## Replicas

A replica with a full window now still accepts 256 KiB/s of each table. In the simulation, a light table beside one that fills the window
has no refusal. Its latency is not protected: the replica's target stays at 900 ms, since a lower one would refuse closed loops that many
coordinators forward. That needs a queue per table at the origin, or coordinators that repeat a refused write.

## Regional quotas

| Option | Verdict |
| --- | --- |
| Divide the quota by the number of nodes | Rejected on paper: a tenant with few connections or hot keys would get a hundredth |
| Report usage to one shared bucket | Rejected on paper: all nodes would burst and pause together |
| **Report demand, and get a max-min fair share** | One call per 200 ms from each node that uses over a thousandth of the quota |

A node whose report fails admits the whole quota. When it kept its last share instead, a dead node's share stayed unused. With a quota of 5,000 and
30,000 offered over three regions, the hot tenant settled at 15,000 to 15,100 per second, and the other tenant's worst p99 was 204 ms.

## Memory

A request holds one `MemoryPermit` instead of a reservation per budget, and one `MemoryQueue` per loop, which a release wakes, replaces three
polling loops. One pool for all uses was rejected on paper: the budgets are overcommitted, and a request that waits for a pool of which it holds a
part can deadlock. The bytes of running and queued requests are still counted by `AdmissionControl`, whose rounds poll.

## What remains

[overload-amplifiers.md](overload-amplifiers.md) has the later steps.

- With speculation, three nodes offered three times a shard's capacity completed 59% of it (`bench/overload.py --shards 1 --speculation 200ms`), with the
  client saturating its one core. The target is 90%.
- `cql/scheduling` grew from 1,480 to 1,700 lines.
- `DominanceDetector` and `OverloadPacer` are unchanged, and see only their own node.
- The other tenant's p99 rises by far more than 10% beside a hot shard, on shared cores: to 200 to 800 ms with speculation, and to 770 ms
  without token-aware routing. With token-aware routing and one attempt it was 146 to 186 ms.
