# Where the time goes

The main job is [the scenario](../docs/benchmarks.md#the-scenario) at full size: 300 virtual machines of 4 cores on the reference WAN, with TLS, 4,000 tenants,
12 million records, and 60,000 Zipf writes/s and as many reads from 12 clients. Each node has two event loops. The data is 5 GB, not 40 TB.
`bench/node_monitor.py` samples every machine each second, and `bench.saltmere.profile` prints the columns. Each table is one run.

Two properties of these machines are in every figure. Their packets pass through a tunnel on their own cores, which delays the first packet to a new peer. And the
hypervisor withholds ("stolen") 0.45 cores of the median machine and 2.7 of the worst.

## First table

Commit `ff524e17` with the new counters, started in format 5, without the upgrade. It took **391 s** from `init` to the end of `verify`. The timetable fixes
265 s of that and left 7 s unused. The other 119 s have a **limit of 43 s**, the sum of the limits of the rows marked *. No answer was wrong.

A node has finished a fault's phase after the last second in which it did not serve, lagged by 1 s or failed 1% of its requests. The shares are means over the
machines up to the 90%, in percent of their four cores. "Computing" is the node's user time. "Sending" is its kernel time, which a profile
shows to be `sendto`, `epoll_wait` and the log's syncs, and then the tunnel with the kernel's threads. "Disk" is the share of the time in which it was busy.
What the idle machines waited for is read from the nodes' states, their message counts and the latencies; only a [write's wait](#a-request) has a counter of its own.

| Phase | Limit, s, and how it is counted | 50% / 90% / last, s | Request p50 / p99, ms | Computing | Sending: node + tunnel | Stolen | Idle | Disk | Idle, waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up* | 0.7: a TLS handshake and two rounds on the 140 ms link | 9 / 9 / 9 | | 3 | 1 + 3 | 5 | 90 | 1 | `init`'s calls, then the clock | No tail |
| Create and prepare*, by client | 2.3: 22 statements in turn at 80 ms, and 0.6 s of parsing | 23 / 24 / 24 | | 4 | 2 + 7 | 11 | 78 | 4 | Schema statements, 7 s; the first catalog read of each table, 12 s | No tail |
| Load*, by client | 19.5: 4,096 in flight at 80 ms; 3.4 at the peak rate | 24 / 31 / 33 | 95 / 190 | 7 | 5 + 19 | 20 | 49 | 20 | The WAN | Slower machines: 2 of their 6 cores were stolen |
| Steady writes | 60 / 60 / 80 ms: one round trip | | 76 / 120, 76 / 155, 90 / 219 | 4 | 3 + 13 | 16 | 64 | 11 | [The WAN](#a-request) | Slower machines |
| Steady reads | 2 ms: one round trip in the region | | 4 / 43, 4 / 70, 5 / 72 | The same | | | | | The client's machine and the tunnels | The same |
| Onboarding, by tenant | 4.1: 51 statements in turn at 80 ms | 19 / 23 / 63 | `CREATE` 326 / 702, first `INSERT` 235 / 786 | 5 | 3 + 14 | 16 | 61 | 12 | Four WAN round trips per `CREATE`, three per `INSERT` | A fault: their client waited for a node without power |
| Power loss | 0: every shard keeps a quorum | **Never**, in 30 s | 80 / 1,282 in east; 12,044 writes failed | 5 | 3 + 15 | 16 | 61 | 11 | One saturated replica | [More work on a slower machine](#the-power-loss) |
| Restart | 0.7: a handshake, and 30 s of writes in two round trips | 5 / 6 / 33 | 78 / 420 in east; 2,023 failed | 6 | 4 + 15 | 17 | 58 | 12 | The processes, 1 to 3 s; the 3.2 s of a resynchronization | All replicas voted after 8 s. Later, 3 or 4 retries in one second failed on a few nodes |
| Erased disk | 0.7: the same, with 35 MB | 0 / 0 / 4 | 80 / 180 in east | 4 | 3 + 13 | 18 | 62 | 12 | The claim, 2 s; the snapshot's window to open, 2 s | It is the erased node |
| Europe cut off | 0 in east and west | 0 / 0 / 0 | 77 / 140 in east; 1 failed | 7 | 4 + 14 | 18 | 58 | 7 | The WAN | No tail |
| Heal | 0.7: a handshake, and 3 MB per node | 6 / 7 / 9 | 81 / 748 in east; 214 failed outside europe | 16 | 5 + 20 | 17 | 42 | 10 | Redials, 2 s; then 85,000 handshakes, which raise the clock's uncertainty to 167 ms | Slower machines: 2.3 cores stolen |
| Read back*, by client | 19.5: as the load, at `QUORUM` | 22 / 30 / 33 | 88 / 150 | 6 | 3 + 13 | 15 | 63 | 1 | The WAN | Slower machines: 2 and 3 of 6 cores stolen |
| `verify`* | 0.5: 120,000 rows per node, and two round trips | 11 / 31 / 31 | | 2 | 1 + 6 | 8 | 85 | 0 | The command, which runs 32 checks at a time | Waiting for others: the rows took 11 s, and then each node lists the whole catalog |

Steady requests are given for east, west and europe.

### A request

Means in the steady phase, in ms. The clients measure the total, and the nodes their own part and the wait for the clock.

| | Total | WAN | Clock | Node: loops, two syncs of 0.2 ms, tunnels between regions | Client, and the tunnels to it |
| --- | --- | --- | --- | --- | --- |
| Write in east | 79.2 | 60 | 5.9 | 6.7 | 6.6 |
| Write in west | 80.8 | 60 | 5.6 | 7.5 | 7.7 |
| Write in europe | 98.4 | 80 | 1.0 | 7.5 | 9.9 |
| Read in east | 6.9 | | | 0.7 | 6.2 |

Writes are within 1.35 times their limit. The nodes use 80 cores, which is 670 µs per request: at 400 requests/s per node nothing is batched, and 44% is kernel time.

| Messages per second, in the whole cluster | Purpose |
| --- | --- |
| 309,000 | Per write: 2 appends, 1.6 acknowledgements, 1.5 confirmations |
| 69,000 | Reads and calls between nodes, although the clients are token-aware: the catalog's revalidation |
| 31,000 and 25,000 | Witness grants, and lease renewals |
| 9,000 | The clock, statuses, gossip and disk marks |

### The power loss

Nine tenths of the failures began after 10 s, when one node of west saturated, and their rate is that of three shards. All three of its shards had lost their replica in east, and 2.2 of its cores were stolen.

| Second | Packets sent/s | Received/s: writes | Late checks | Reads | Probes | Resent entries/s | Failed writes/s in the cluster |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2,250 | 0 | 0 | 60 | 80 | 0 | 0 |
| 2 | 12,000 | 790 | 1,430 | 750 | 700 | 0 | 20 |
| 10 | 17,100 | 1,780 | 1,480 | 2,800 | 2,700 | 480 | 190 |
| 20 | 25,500 | 2,690 | 1,220 | 2,760 | 6,360 | 3,210 | 790 |

East has about 240 writes/s and as many reads for those shards. Its clients keep sending to the silent node, and after 200 and 400 ms to any of 90 others, whose 180
loops each use a new connection to this node. So 7,000 messages took 12,000 packets. Once the node was slow, every request was sent again and again. No retry budget
limited that: each loop has its own, and sent only a few requests per second. See [K806](bugs/K806-survivors-of-power-loss-saturate.md).

## Second table

The whole scenario on other machines, with `ddda4a54` and the four commits up to `4bba2316`. Since the first table, these changed together: the fixes of
[K806](bugs/K806-survivors-of-power-loss-saturate.md), [K830](bugs/K830-committed-writes-fail-without-relays.md) and [K831](bugs/K831-heal-connects-all-pairs.md),
regional probes, and the budget for drivers' retries. It took **940 s**, of which the timetable fixes 805. The other 135 s have the same **limit of 43 s**; the first
three phases ran on release 0.5. No answer was wrong. **10,627 of 47 million writes failed** outside the cut-off region, against 46,212 in the last whole run.

Requests are writes in east, unless named. The nodes count each refused retry as a failure, which now happens 200 times per second in the steady phase. So
"Converged" also gives the second after which every node served without lag.

| Phase | Limit, s | 50% / 90% / last, s | p50 / p99, ms | Failed writes | Computing | Sending: node + tunnel | Stolen | Idle | Disk | Converged, s | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 0.7 | 9 / 9 / 10 | | | 3 | 1 + 4 | 6 | 88 | 1 | | Slower machines |
| Create and prepare | 2.3 | 21 / 31 / 31 | | | 4 | 2 + 10 | 12 | 73 | 7 | | Not traced |
| Load | 19.5 | 35 / 38 / 39 | 141 / 180 | | 6 | 5 + 19 | 17 | 53 | 19 | | Europe's longer round trip |
| Half upgrade | The timetable's 126 | 34 / 100 / 125 | 134 / 606 | 57 | 6 | 3 + 14 | 18 | 60 | 12 | | Their turn; 2.3 cores stolen |
| Rollback | 126 | 23 / 112 / 122 | 132 / 1,225 | 322 | 6 | 4 + 14 | 18 | 59 | 12 | | Their turn |
| Upgrade | 243 | 210 / 231 / 240 | 134 / 1,806 | 1,215 | 6 | 4 + 16 | 17 | 57 | 12 | | Their turn; 2.5 cores stolen |
| Finalization | 0.7 | 10 for the command | 121 / 153 | 7 | 4 | 3 + 13 | 17 | 64 | 11 | 0 | |
| Steady | 60 / 60 / 80 ms | | 74 / 162, 84 / 153, 94 / 375; reads 3 / 42 | 230 | 4 | 3 + 13 | 20 | 60 | 13 | 0 | All failures were in europe |
| Onboarding, by tenant | 4.1 | 12 / 19 / 25 | `CREATE` 311 / 561 | 0 | 4 | 3 + 14 | 14 | 66 | 11 | 0 | A fault: the power loss |
| Power loss | 0 | 4 / 28 / 29 | 74 / 580 | **455** | 4 | 3 + 14 | 17 | 63 | 11 | | Refused retries, a few per second and node |
| Restart | 0.7 | 0 / 34 / 39 | 79 / 341 | 120 | 4 | 3 + 13 | 15 | 65 | 11 | 6 | The same |
| Erased disk | 0.7 | 41 / 44 / 46 | 84 / 404 | 132 | 4 | 3 + 13 | 15 | 66 | 11 | 4 | The same |
| Europe cut off | 0 | 59 / 59 / 59 | 84 / 530 | **7,782** | 7 | 4 + 14 | 17 | 59 | 7 | | Slower machines: two lost 3.1 of 4 cores |
| Heal | 0.7 | 37 / 42 / 42 | 78 / 676 | 306 | 6 | 4 + 14 | 18 | 59 | 11 | **38** | Slower machines: 297 nodes had converged after 11 s. One lagged until 25 s and two again at 37 s; of those, two had 3 cores stolen |
| Read back | 19.5 | 25 / 28 / 29 | 93 / 195 | | 6 | 3 + 14 | 16 | 62 | 1 | | Not traced |
| `verify` | 0.5 | 10 / 32 / 32 | | | 2 | 1 + 5 | 8 | 87 | 1 | | Waiting for others |

The limits are counted, and the idle machines wait, as in the first table.

| | First table | Second table |
| --- | --- | --- |
| Packets/s of the busiest survivor, 8 to 26 s into the power loss | 22,800 | 5,000 |
| Failed writes in its first two seconds, and in all | 870 and 12,044 | 48 and 455 |
| Handshakes in the 20 s after the heal | 85,000 | 68,000 |
| Highest median uncertainty of the clock after the heal | 167 ms | 381 ms |

The second power loss was easier in one respect: its busiest survivors had at most 1.4 cores stolen, not 2.2. **The heal did not improve.**

## Third table

Commit `3277e4f5` with the committed profile, which predates its latest changes, and the upgrade from release 0.6. It took **1,044 s**, of which the timetable fixes 875 and left 55 unused.
The other 114 s have the same **limit of 43 s**. No answer was wrong, all records were read back, and `verify` agreed.

The scenario is harder than before. A 13th client writes its keys, a thirteenth of all, through the three regions, and a tenth of west loses power while that region runs both releases.
In both power losses the nodes were paused, and lost their unsynced writes after 24 s. **The machines were easier:** 8% of their cores were stolen instead of 17 to 20%, and at most 2.7
cores instead of 3.1 in the seconds examined. The wall clocks were slewed every 10 s. So the gains of [K1440 and K1441](full-size.md), of the cheaper writes and of the other changes are not known by themselves.

| Target | Result | |
| --- | --- | --- |
| Under 0.001% of failed writes outside the cut-off region | 1,035 of 50.4 million, or **0.002%**; it was 0.02% | **Missed** |
| Convergence within 30 s | 3 s after each restart, 4 s after the erased disk, 5 s after the heal | Met |
| A write p99 within twice its limit in each phase | In 8 of 14 phases. The misses are in bold below. | **Missed** |

Latencies are of writes, in ms, for east / west / europe. A p99's limit is the round trip to the nearest other replica. Where over 1% of the shards lack that one, it is the round trip to the
farther. Where over 1% of the writes first go to a silent node, the speculation delay of 200 ms is added. The limits in seconds are counted, and the idle machines wait, as in the first table.

| Phase | Limit, s | 50% / 90% / last, s | p50 | p99 | Its limit | Failed writes | Computing | Sending: node + tunnel | Stolen | Idle | Disk | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start-up | 0.7 | 7 / 7 / 7 | | | | | 2 | 0 + 4 | 2 | 92 | 1 | No tail |
| Create and prepare | 2.3 | 14 / 20 / 21 | | | | | 5 | 3 + 11 | 6 | 76 | 7 | More work: the 13th client prepares on 300 nodes |
| Load | 19.5 | 20 / 23 / 28 | | | | | 8 | 6 + 22 | 10 | 53 | 20 | The 13th client |
| Steady on 0.6 | 0 | 0 / 0 / 0 | 73 / 72 / 84 | 91 / 96 / 113 | 60 / 60 / 80 | 0 | 4 | 2 + 13 | 8 | 73 | 9 | No tail |
| Half upgrade | The timetable's 126 | 2 / 98 / 113 | 73 / 74 / 85 | **196** / 164 / 144 | 80 / 140 / 140 | 5 | 5 | 3 + 14 | 9 | 69 | 10 | Their turn |
| Power loss in the upgrade | 0 | 0 / 2 / 8 | 74 / 74 / 85 | 104 / **874** / 117 | 80 / 340 / 80 | **653** | 4 | 3 + 15 | 8 | 69 | 9 | A fault: west's nodes failed some speculative attempts |
| Restart in the upgrade | 0.7 | 0 / 0 / 2 | 75 / 74 / 86 | 120 / **148** / 117 | 60 / 60 / 80 | 0 | 4 | 3 + 14 | 10 | 70 | 10 | They are the restarted nodes |
| Rollback | 126 | 2 / 97 / 113 | 73 / 74 / 84 | **199** / 160 / 142 | 80 / 140 / 140 | 6 | 5 | 3 + 14 | 8 | 70 | 9 | Their turn |
| Upgrade | 243 | 113 / 215 / 231 | 72 / 72 / 85 | 114 / 148 / 149 | 80 / 140 / 140 | 8 | 5 | 3 + 14 | 9 | 69 | 9 | Their turn |
| Finalization | 0.7 | 10 for the command | 71 / 71 / 85 | 94 / 94 / 118 | 60 / 60 / 80 | 0 | 4 | 2 + 14 | 8 | 73 | 9 | |
| Steady | 0 | 0 / 0 / 0 | 71 / 72 / 85 | 97 / 104 / 126 | 60 / 60 / 80 | 0 | 4 | 2 + 14 | 8 | 72 | 9 | No tail |
| Onboarding, by tenant | 4.1 | 11 / 19 / 24 | 71 / 72 / 86 | 110 / 117 / 135 | 60 / 60 / 80 | 0 | 5 | 3 + 15 | 10 | 66 | 11 | A fault: the power loss. `CREATE` took 252 / 484 ms |
| Power loss | 0 | 6 / 6 / 6 | 71 / 74 / 87 | **563 / 308 / 351** | 280 / 140 / 140 | **360** | 6 | 3 + 16 | 10 | 65 | 10 | Waiting for the replacement of east's time servers |
| Restart | 0.7 | 0 / 0 / 2 | 72 / 72 / 84 | **150 / 147 / 209** | 60 / 60 / 80 | 3 | 4 | 2 + 14 | 7 | 73 | 9 | They are the restarted nodes |
| Erased disk | 0.7 | 0 / 0 / 3 | 72 / 71 / 84 | 104 / 106 / 129 | 60 / 60 / 80 | 0 | 4 | 2 + 13 | 7 | 74 | 9 | It is the erased node |
| Europe cut off | 0 | 0 / 0 / 0 | 71 / 70 | 108 / 107 | 60 / 60 | 0 | 6 | 3 + 15 | 8 | 67 | 5 | No tail |
| Heal | 0.7 | 0 / 4 / 5 | 71 / 72 / 87 | 95 / 102 | 60 / 60 | 0 | 16 | 4 + 23 | 10 | 48 | 10 | More work: europe's nodes, at 11,000 to 13,000 packets/s |
| Read back | 19.5 | 20 / 23 / 27 | | | | | 6 | 3 + 16 | 11 | 64 | 1 | The 13th client |
| `verify` | 0.5 | 9 / 11 / 12 for the rows; 36 in all | | | | | 3 | 2 + 9 | 6 | 82 | 1 | Waiting for the command |

Europe counts as cut off during the heal; its writes failed for 2 s more. Steady reads took 3 ms, with a p99 of 21 / 23 / 16 against a limit of 2, and the nodes used 74 cores. The keys that all regions
write had a steady p99 of 100 / 100 / 125, and 149 of the failures. During the rollback, the network reported two of west's machines as unresponsive to some of their peers.

| | Second table | Third table |
| --- | --- | --- |
| Handshakes after the heal | 68,000 in 20 s | 106,000 in 45 s |
| Highest median uncertainty of the clock after the heal | 381 ms | **70 ms** |
| Time servers that the heal replaced | Not examined | 0 |
| Failed writes outside europe in the cut-off and the heal | 8,088 | 0 |
| Failed writes in the rolls and the finalization | 1,601 | 19 |
| Packets/s of the busiest node in east's power loss | 5,000 from 8 to 26 s | 4,900 in the whole phase |

### What stands in the way of the missed targets

| Miss | Obstacle | Measurement |
| --- | --- | --- |
| Failed writes | The client uses a silent node until its timeout of 20 s, and can send all three attempts to such nodes. No node sees those writes. | About 980 of the 1,035 ended with the client's timeout, at an even rate that stopped after exactly 20 s. If the ten nodes hold 30 of 256 shards, chance predicts 350 per power loss; east had 356, and 335 reads. West had 623 and 453 reads, and its excess was not traced. The other failures are 0.0001%. |
| East's p99 in the power loss | Just over 1% of its writes also send the second attempt to a silent node, so the p99 is a third attempt, after 400 ms. That attempt still takes two round trips. | The p99 of most seconds was 563 ms, or 400 + 2 × 80. It fell to 125 ms when the clients closed those connections. |
| West's p99 in the power loss of the upgrade | The same with its round trip of 140 ms. In the first 2 s, its time servers were gone too. | 686 ms in each second, or 400 + 2 × 140, after 1,745 and 1,425 in the first two. |
| West's and europe's p99 in east's power loss | All three time servers of east failed. Until they are replaced, a majority spans the 140 ms link. | For 5 s the median uncertainty was 144 ms, and their p99 300 to 740. Afterwards it was 155, against a limit of 140. |
| The p99 in the restarts and east's in the rolls | Not established. While a node restarts, its requests go through random nodes, which must first connect to the other replicas. | The slow seconds follow each restart: 425 and 333 ms in west, beside 2,600 handshakes per second. The upgrade had 265,000 handshakes. In east's restart the 13th client was also slow, with a p99 of 330 to 370 in all regions. |

No starved machine met the cut-off this time, so [K832](bugs/K832-slow-replica-fails-writes-in-partition.md) is not refuted. In each power loss one sample showed a node without a clock, and no write of east's or west's clients ended with that error.
A timeout hides the errors of a write's other attempts, though: 139 writes failed in the first second of west's power loss, against about 25 in later ones.
During the cut-off, three changes of europe's time servers were prepared for members that were cut off too, and then cancelled.

### The peak in this run

Uniform updates without retries from the 12 clients, 8 s at each rate, with every record read back.

| Offered | Successful writes/s | Failed writes/s | Cores of all nodes | µs per write | Late checks/s | Searches/s | p99 of the clients, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,400,000 | 2,400,000 | 2,100 | 241 | 101 | 936,000 | 11,000 | 570 to 1,380 |
| 4,000,000 | 3,990,000 | 3,200 | 300 | 75 | 1,156,000 | 20,000 | 740 to 1,400 |
| 5,520,000 | 5,170,000 | 27,000 | 337 | 65 | 1,146,000 | 34,000 | 770 to 2,590 |
| 7,200,000 | **6,130,000** | 39,000 | 340 | 55 | 1,016,000 | 20,000 | 580 to over 3,200 |

The second run reached 4,420,000 at 118 µs. At the two highest rates the clients fell up to 2.8 s behind their schedules, and the median node used 1.1 cores, so the nodes' peak is higher. Seven nodes
failed over 1,000 requests; the five worst had 1.0 to 1.8 cores stolen. At the lower rates all failures were late writes. Why so many writes were late there was not traced, and no smaller cluster ran this commit.

## What stood in the way after the second table

| Obstacle | Measurement |
| --- | --- |
| While a region is away, each shard needs both other replicas, and so has the speed of the slower one. | The failures of the cut-off came in the seconds in which one of two machines had 3.1 cores stolen and 0.1 to 0.3 idle. In the first run none was that slow, and one write failed. |
| A client that keeps using silent nodes can send all three attempts to them. | That is 0.7% of a tenth of east's requests, or 15 writes/s until its timeout of 20 s. In east 327 writes and 299 reads failed, and none in west. |
| At a heal, the coordinators' links all reconnect at once, on the clock's thread. | 68,000 handshakes. A limit on redials must favor the links between replicas; it was not built. |
| Format 4 has no cheap retry. | In the upgrade, 10,700 writes/s needed a reservation and a search ([K807](bugs/K807-writes-fail-during-roll.md)). |
| The peak follows the slowest machines and the cost of late writes. | See below. |
| One replica is copied over one TCP connection, which carries one send buffer per round trip. | With Linux's 4 MiB that is 52 MB/s at 80 ms and 30 at 140 ms, and [31 and 19 were measured](snapshot-speed.md). 300 MB/s for a node of three replicas needs a larger `tcp_wmem`, or four to six connections per replica. Nothing was changed or measured here. |

## The peak

Uniform updates without retries, 10 s at each rate. The rates are the nodes' counts, because the clients' phases drifted apart.

| Machines | Offered | Successful writes/s | Cores of all nodes | µs per write | Late checks/s | Searches/s |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 300,000 | 300,000 | 29 | 98 | 19,000 | 7 |
| 30 | 900,000 | 700,000 | 42 | 60 | 54,000 | 1,200 |
| 300 | 1,200,000 | 1,150,000 | 221 | 193 | 136,000 | 2,000 |
| 300 | 2,400,000 | 2,160,000 | 278 | 129 | 472,000 | 37,000 |
| 300 | 4,000,000 | 3,520,000 | 403 | 114 | 1,356,000 | 482,000 |
| 300 | 786,000 in flight | 2,360,000 | 294 | 124 | 374,000 | 43,000 |
| 300, second run | 2,400,000 | 2,330,000 | 316 | 136 | 1,300,000 | 76,000 |
| The same | 4,000,000 | 3,530,000 | 458 | 130 | 2,937,000 | 940,000 |
| The same | 5,500,000 | **4,420,000**, and 650,000 refused | 520 | 118 | 3,298,000 | 1,427,000 |

- **The closed loop understated the peak.** Requests collect at the slowest machines, and the others wait. The earlier 2,240,000 was measured that way.
- **The rate still rose at the highest load**, so the peak may be higher. The second run had more late writes at equal rates, which was not traced. The rest is from the first run.
- **300 machines reach half of ten times 30.** 256 shards on 100 nodes per region allow 85%: some have three shards, and two of those share a loop.
  The first to refuse writes are the machines with 2.3 to 2.5 stolen cores, on which the node gets 0.9 to 1.1. The median node then uses 1.3 cores.
- **Queues make writes late, and a late write costs more.** At the peak a seventh of the writes needed a search, with 1.1 million block reads per second.
- **The profile is flat.** Of the machines' busy time, the loops have 42%, the tunnel and kernel threads 34%, the memtable 7%, the searches' scans 6% and the log 4%.
  No function of the node has over 2.1%.

## An index look-up

One client, on the idle cluster, with one match among 1,000 rows. p50 in ms.

| Machines | By key | `LOCAL_ONE` | `LOCAL_QUORUM` | `QUORUM` |
| --- | --- | --- | --- | --- |
| 30 | 5 | 17 | 19 | 83 |
| 300 | 5 | 34 | 46 | 119 |
