# Refusing retries before they cost anything

This continues [overload-amplifiers.md](overload-amplifiers.md). The targets were 90% of the capacity at twice that load in every run, and a recovery within 5 s
at 80% load. **Both are missed.** The change lowers the failures after a fault, but a recovery still depends on the run.

All figures are from six cores of a shared machine with a load average of 30 to 120, on the reference WAN. One binary's closed loop varied from 44,000 to 70,000 writes/s
within minutes, so "80%" is approximate. The client makes three attempts and speculates after 200 ms unless stated. No answer was wrong; the data was not read back.

## Where the CPU went

15 nodes on two cores, at 42,000 Zipf writes/s of a closed loop's 52,000, were overloaded two seconds later, without a fault:

| Per second | Count |
| --- | --- |
| Successful writes | 39,400 |
| Attempts that became a request | 96,200 |
| Of those, retries that the `RetryGate` refused | 47,400 |
| Searches that were shed, and that ran | 2,100 and 400 |
| Hedges and resends | 0 |

The gate is behind the coordinator's decoding, planning and encoding, so its refusals took the spare 20%.

Three remedies had been proposed:

| Proposal | Finding |
| --- | --- |
| A late write takes its slot before its first message | It did already |
| Every resend is charged to the budget | Not built. Resends were below 0.01 per write, apart from up to 0.2 in the second or two after a pause |
| Expired searches never start | They did start: [K1450](bugs/K1450-expired-retry-is-searched.md) |

## The rule

While the later stages refuse more of a tenant's retries than they complete, and the node is busy, one retry of 32 reaches them. The others are refused as frames.
`RetryThrottle` does not care which stage refused: the replica's gate, the search queue or the tenant's queue.

| Option | Verdict |
| --- | --- |
| Refuse retries whenever first attempts wait | Rejected on paper: a coordinator without a backlog does not see a slow home replica |
| Serve retries last | Rejected on paper: they would fill the queues' memory, which pauses the connections and makes first attempts late |
| Throttle on an idle node too | Rejected on paper: with speculation below the usual latency, it would refuse the retries that a silent node needs |
| Busy means blocked for a quarter of the time | **A wrong guess.** A node with a fifth of a core never is, and up to 53,000 retries/s still reached the gate |
| **Busy means 4%, the pacer's target** | 2,000 to 9,000 reached it after the fault |

Two smaller changes were not measured apart: refused retries no longer prolong shedding ([K1451](bugs/K1451-refused-retries-prolong-shedding.md)), and a shedding tenant's late write
without a slot is refused as a frame. On a hot shard, 12,000 to 44,000 of those per second had become requests.

**The cost:** a tenant with one slow home replica and one silent node loses useful retries with the useless ones, while its coordinator is busy.
[K1540](bugs/K1540-throttle-refuses-useful-retries.md) therefore raised the threshold to four refusals for each completion; the figures here are from before that.

## Recovery

Nine nodes on two cores, with 70,000 Zipf writes/s; a closed loop reached 95,000 in one run. One node pauses for 5 s. The builds alternated.

| Build | Failures in each of the six seconds from 1 s after the pause | Median in the last, ms |
| --- | --- | --- |
| Before | 6,790, 3,133, 747, 69, 0, 193 | 164 |
| | 17,932, 12,694, 12,461, 10,181, 7,054, 3,419 | 296 |
| The throttle | 985, 0, 0, 0, 0, 0 | 75 |
| | 1,375, 0, 0, 2,419, 3,995, 3,670 | 147 |
| Also no slot for a waiting search (not kept) | 7,098, 4,840, 233, 0, 0, 0 | 85 |
| | 4,589, 1,841, 79, 0, 0, 0 | 75 |
| | 4,301, 2,541, 532, 921, 305, 0 | 100 |

At 76,000 writes/s, on a later commit whose remote replicas report the successor of a late write, four runs had the throttle. The failures ended 1 s and 5 s after the pause in two.
The other two failed up to 12% of the writes even before the pause, and still 5% and 1% at the end.

## Goodput

One tenant offers 130,000 writes/s to one shard of nine nodes on four cores, for 4 s. Another tenant had no failure in any run.

| Build | Successes/s | The other tenant's worst p99, ms |
| --- | --- | --- |
| Before | 77,000 | 165 |
| The throttle | 98,000; 124,000 | 154; 215 |
| Also no slot for a waiting search | 112,000; 116,000 | 141; 135 |

At twice the closed loop's rate, for 12 s from the start of the overload, with a client timeout of 2 s:

| Nodes on one core | Before, alternating | The throttle, alternating | The throttle on the later commit |
| --- | --- | --- | --- |
| Three, uniform keys | 77%; 83% | 87%; 84% | 81%; 105% |
| Nine, one shard | 32%; 37% | 51%; 45% | 35%; 41% |

The throttle itself refuses few of these, because shedding comes first. On an earlier commit without the throttle, with a lower capacity and so fewer refusals per second, the rows were 82 and 91%, and 56 and 46%.

## What stands in the way

- **Refused first attempts come back.** The client sends them to the region's other nodes, which forward them. With all nine nodes on one core, the six without a replica took 41% of it.
- **The start of an overload.** It cannot be told from a bulk loader for 1 to 6 s, and answers after 2 s are useless to that client. Without speculation, the three nodes lost
  two seconds of twelve, and completed their capacity afterwards.
- **Slots of late writes.** A write keeps its slot while its search waits, for up to 7 s. Those behind it become too old for a check from memory, and need a search too. In all five runs of 15 nodes with the throttle alone,
  1,400 to 4,800 late first attempts per second expired in the queue 5 to 7 s after the fault. Exempting the waiting searches from the limit removed that in two runs without speculation,
  but did not lower the failures in the table above. It also raised a hot shard's searches to 3,300 per second in one run, and needs a pointer in every `RequestStart`.
- **Beside a silent node**, its retries took too long for the limit of 128 late writes to grow, and 1,500 to 6,000 per second expired in the queue. That was measured before the remote replicas reported successors.
- **One node sometimes completes half of its share for seconds.** The write window was suspected, but with its target at 400 ms, two of three runs still failed writes 5 s after the pause.
  The cause was not found. The home of the hottest key may simply need more than its share of a core.
