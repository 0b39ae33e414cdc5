# What grows with the cluster

## The questions for separate machines

A local cluster has no TLS, and gives 300 nodes a tenth of a core each. So:

1. On 30 machines: **do the scenario's new parts work**, which are a client that writes its keys through all regions, and a power loss while west runs both releases?
2. On 300 machines, once: **does each phase keep its p99 within twice its limit, do under 0.001% of the writes fail outside the cut-off region, and do the replicas
   converge within 30 s?** In particular, does the heal still raise the clock's uncertainty? [The third table](where-time-goes.md#third-table) has the answer.

## Counts on 90 local nodes

One run of the scenario without the upgrade, before any change below: 9,000 writes/s and as many reads, 1,000 tenants, one loop per node, and phases of a third of the length.
Messages are those sent and received. The machine was shared with builds.

| Phase | Messages/s: median node | Ids 1 to 9 | Busiest | Handshakes | Descriptors: median, highest | Median uncertainty, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 2,070 | 2,130 | 2,990 | 41 | 97, 145 | 61 |
| A tenth of east silent | 2,860 | 2,330 | 4,590 | 3,800 | 145, 191 | 141 for 6 s |
| Restart | 2,190 | 2,320 | 3,010 | 980 | 146, 258 | 62 |
| Europe cut off, and the heal's first second | 1,520 | 3,500 | 9,090, in europe | 7,300 | 200, 306 | 62 |
| Heal | 2,870 | 2,940 | 4,190 | 8,100 | 238, 328 | 82 for 1 s |

- **Nothing concentrates on the low ids** while the cluster is healthy. The busiest nodes hold the hottest keys.
- **The heal's handshakes grow with the square of the cluster.** Europe's clients repeat each failed request at two random nodes, so every loop there tries every node outside.
- **Without TLS, the heal did not raise the uncertainty.** That points to the handshakes' CPU time.
- **The heal replaced west's working time servers** ([K1440](bugs/K1440-heal-replaces-time-servers.md)).
- **While east has no time server, west's majority needs europe**, 140 ms away. West's median write then takes 135 ms until the replacement ends, after 7 s.
  [Racks](racks.md) keep a region's three servers from failing together; the scenario has none.

A second run with K1440 and K1441 kept its time servers through the heal. Its heal had a p99 of 404 ms in east, against 289 before, on a saturated machine; neither
run has TLS, so they do not show the gain of K1441. In both, the slow seconds are the two in which europe's writes go to the other regions' replicas.

## The rehearsal

30 machines of 4 cores with TLS, both changes, no profile, 12,000 writes/s and as many reads, 400 tenants, and phases of half the length. A quarter of the writes were of keys that
all regions write. In both power losses the unsynced writes were dropped. No answer was wrong, and 23 of 4.3 million writes failed outside the cut-off region.
About 18 of those ended with the connection to the node without power.

| Phase | Write p99, east / west / europe, ms | Of the shared keys | Converged, s |
| --- | --- | --- | --- |
| Steady | 79 / 75 / 150 | 70 / 71 / 133 | |
| Upgrade | 86 / 147 / 177 | 86 / 146 / 162 | |
| Power loss in the upgrade, and restart | 97 / 497 / 112 | 99 / 885 / 111 | 4 |
| Power loss, and restart | 416 / 148 / 168 | 415 / 148 / 163 | 3 |
| Europe cut off | 84 / 81 | 78 / 78 | |
| Heal | 90 / 89 | 87 / 87 | 3 |

The heal took 2,800 handshakes, and the median uncertainty stayed at 62 ms. East's median write rose from 71 to 79 ms during the run, and the mean wait for the clock from 0 to 6 ms, which points to drift of
the wall clocks; they had been set only once. On 300 machines they were therefore slewed every 10 s, as NTP would.

## Handshakes

200 event loops of one process dialled one node with TLS, on six shared cores, while a task was posted to its control loop each millisecond. Three alternating runs.

| The acceptor runs on | Median delay of the control loop, ms | Longest | All connected after |
| --- | --- | --- | --- |
| The control loop | 22, 28, 44 | 81, 87, 84 | 728, 801, 773 |
| **Its own thread** | 0.07, 0.07, 0.07 | 12, 11, 10 | 779, 661, 811 |

A relayed bound passes up to three such loops in each direction.

| Other option | Why it was not built |
| --- | --- |
| Limit a loop's concurrent redials, replicas' links first | The same links connect within the same 2 s, which the retransmissions of their `SYN`s already spread. |
| Limit their rate, to 10 per second and loop | Fewer links connect before their use ends. But a client that is not token-aware needs all 170 of a loop, and would fail for 17 s. |
| Do not redial a link that is not in use | Europe's retries use each link twice per second. And after a restart, a rarely used link would fail its next request. |

## What was left

| Cost | Measurement | Why it stays |
| --- | --- | --- |
| The catalog's revalidation | 5,400 of 94,000 messages/s in the steady phase here, and 69,000 of 443,000 on 300 machines | It is three calls inside the region per node, tenant in use and 20 s. The total grows with the nodes, but a node's share only with its tenants. A longer interval would lengthen the time for which a node that missed a notification uses an old descriptor. |
| A speculative attempt connects its node to the shard's other replicas | 3,800 handshakes, 90 on the busiest node, nearly all in the first 3 s | Each loop connects only for its own shards. Connecting in advance would keep 170 idle connections per loop. The survivors now accept them off the clock's thread. |
