# A silent node: speculative attempts that conflict

**The target of 320 ms is missed.** With Zipf keys, east's write p99 beside one paused node of nine fell from about 1,230 to about 900 ms.
The rest is the wait that [P6](../docs/guarantees.md#p6-order-of-writes) requires. All runs are on the reference WAN, with three attempts and speculation after 200 ms, on a machine
with a load average of 55 to 100. A failed write counts as infinitely slow. Nine nodes get 3,600 requests/s on 20,000 records, and share five cores with up to two other clusters.

## Where the time went

A third of east's writes go to the paused node first. Their further attempts are late, and their home replica is that node. In one pause of 5 s, before the change:

| Path | Attempts | Time after the attempt's arrival |
| --- | --- | --- |
| Joins an earlier attempt | 0 | |
| Cleared by both remote replicas, and logged | 994 | 160 ms. About a sixth waited another 50 ms for a clock poll, which the polls on demand have since ended. |
| Contested: 459 searches, then another strong read and a publication | 262 | Until a successor starts, and then 394 to 992 ms (virtual time) |
| Of those, refused | 10 writes | Over 1 s |

The read lease is not the cause: the p99 was the same in the seconds after it had expired.

## What stands in the way

An attempt with timestamp T arrives at T + 200 ms, and another client's write of its cells was acknowledged in between. If the attempt was delayed, it must lose (P9).
If it is a new call of a client whose clock has stepped back, it must win (P6). [The bytes are the same](write-order.md#two-executions-that-a-node-cannot-tell-apart).
It can succeed only once a successor has made both orders equal, and no protocol decides when a client writes that cell again.

A model with Poisson arrivals and the load generator's distribution gives the share of east's writes that conflict and have no successor within a given time:

| Time | 0 | 0.1 s | 0.3 s | 0.5 s | 1 s |
| --- | --- | --- | --- | --- | --- |
| One of 9 silent | 4.5% | 2.9% | 1.6% | 1.1% | 0.6% |
| Three of 90 silent | 2.2% | 1.0% | 0.5% | 0.3% | 0.2% |

So on nine nodes, the slowest 1% wait about 0.5 s for a successor to start. On 90 nodes, 0.7% of the writes also send their second attempt to a silent node, and take 560 ms.

## Options

East's p99 in the five seconds of the pause. The last three rows are patches on top of the chosen design, which are in no commit, and had one run each.

| Option | p99, ms | Verdict |
| --- | --- | --- |
| Before, three runs | 1,208 to 1,241; 1,192 to 1,311; 1,004 to 1,458 | |
| **The remote replicas report the successor**, alone, at the same time as those runs | 780 to 1,061; 770 to 1,114; 762 to 963, and one second with 6 failures in 600 | Chosen |
| Always log a superseded write, instead of publishing its successor | Not built | Wrong. A replica that has the concurrent write and lacks the successor shows the former, whose version is above the logged one ([K760](bugs/K760-superseded-write-skips-lease.md)). |
| Publish through the lease witnesses | Not built | It gains only until the lease expires, 0.4 s into a pause under load. Few successors have committed by then. |
| Both replicas report with their leases, which replaces the publication | Not built | About 70 ms, for a second copy of the publication's rules |
| Log during the check | 588 to 1,155. The p90 fell from about 380 to 286. | Rejected; see below |
| Refuse a contested attempt at once | Infinite: 19 to 29 of 600 writes failed each second | Rejected |
| Take a retry for delayed, without a check, if its connection has sent younger timestamps | **288 to 290**, and no failure | Rejected: it loses the acknowledged write of a client whose clock steps back. |

The last row shows that the check accounts for the whole miss. It would be right for clients whose timestamps never decrease, but P6 does not assume that.

**Checking and logging in one message** saves 80 ms only for the attempts without a conflict, which do not set this p99. Each replica would decide alone, so one that lags
would log an attempt that the other refuses. That attempt then takes effect, and with an equal timestamp it can undo an acknowledged write
([K1122](bugs/K1122-attempts-with-equal-timestamps-alternate.md)). An exchange of verdicts between west and europe takes 140 ms instead of 160.
So uniform keys miss the target too, with 366 ms.

## Design

If a remote replica contests a late write before the home replica has given a verdict, the coordinator sends both remote replicas a **watch**, and searches as before.
A replica applies the search's `ConflictDetector` to each entry of that partition that it applies, and reports the first that overwrites the whole write. The coordinator raises its
read floor to that entry, publishes the floor, and acknowledges. The attempt ends within 275 ms of the successor's start, in virtual time with jitter.

- One committed successor is a complete proof, because the late write is ordered just before it. So the watch needs no quorum and no strong read.
  That is wrong for an entry with several versions ([K1400](bugs/K1400-backdated-batch-counts-as-successor.md)), and the work per watch needed a bound ([K1401](bugs/K1401-watches-saturate-replicas.md)).
- The search still decides every other case: equal values, several partial overwrites, successors of the same connection, and the refusal. A lost watch therefore costs only time.
- A write without a watch pays one test for an empty list. The change deletes no code, and needs format 6.

## Other results

| Fault | Before | After, mostly with this release's other changes |
| --- | --- | --- |
| One of 9 paused: failed writes in a pause | 7 to 13, in six runs | 5 to 16, in nine runs |
| The same: east's read p99, which speculation dominates | 302 to 379 | 347 to 409, presumably because reads wait for the published entries |
| The same: west and europe | 146 to 197 | 147 to 195 |
| The same with uniform keys | 467, then 417 to 421 | 464, then 365 to 367 |
| One of 9 paused, a time server | 975 to 1,688 | 760 to 1,069; 825 to 1,602 |
| One of 9 killed | 120, then 89 | 128, then 81 to 108; in a run beside a fault test, 212, then 112 to 205 |
| Three of 90 paused, the first 7 s | 612 to 1,368 | 547 to 967; 649 to 1,057 |
| The same, later | 649 to 799 | 567 to 573; 567 to 608 |
| The same: the worst second of west and europe | 1,004 and 1,034 | 793 and 993; 965 and 969 |

The three paused nodes of 90 are all of east's time servers. Until their replacement after 7 s, the median write takes 144 to 177 ms in west and 186 to 215 in europe, and
for one second over 300 ms in every region. [A later trace](silent-time-servers.md) found the causes, and removed that second.

## Checks

`SilentHomeTest` bounds both paths in round trips, and catches four planted bugs: a partial or an earlier write as the successor, no publication, and no raised floor.
Random seeds rarely report a successor (56 reports in 2,000 `driver` seeds), so 2,400 seeds also ran with a watch for every contested write. They had 1,926 reports, and one violation among
pipelined conditional writes with equal timestamps, in a seed that also fails without the change ([K1480](bugs/K1480-repeated-condition-follows-its-successor.md)).
