# The large-cluster scenario on release 0.6

**The scenario has run to its end on 300 machines at the full rate, with no wrong answer. It missed the target of no failed write: in the latest run 10,627 failed
outside the cut-off region, which is 0.02%.** [Where the time goes](where-time-goes.md) has the last two runs and one of release 0.7, and this page the earlier ones.
[docs/benchmarks.md](../docs/benchmarks.md#the-scenario) describes the command, and [an earlier entry](saltmere-scenario-0.4.md) the runs of release 0.4.
Every figure is from one run.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| The order of phases | Faults on the mixed cluster; faults after finalization | The second. Release 0.5 is known to collapse under faults at this size, and most fixes need format 5. **Faults during the upgrade are not covered.** |
| Restarts on separate machines | `upgrade roll` with a remote shell; a timetable | The machines had no remote shell, so each restarts its own node by the clock. **Only the local runs use `upgrade roll`**, with its checks. |
| A power loss | SIGKILL; SIGSTOP and a later SIGKILL | The second, because a machine without power resets no connection. On separate machines, the unsynced writes were also dropped, after about 15 s. |
| Clients | One for all regions; several per region | Locally one. On separate machines each of 12 has its own tenants, so **no key is written from two regions** there. |

The clients send Zipf updates and reads at `LOCAL_QUORUM`, with three attempts, one timestamp and speculation after 200 ms. The separate machines were virtual,
on the reference WAN, with TLS and authentication. Their traffic passes through a tunnel on their own cores, which costs about twice the node's CPU time.
Processors differ by up to a factor of two. Before the runs on 300, the wall clocks were set once from one machine; some had been 50 ms apart.

## The questions for separate machines

One machine cannot offer 300 nodes the full rate, and its emulator has no real handshakes, packets or power loss. So: **does the scenario hold on 300 nodes at
the full rate?** The first 300 machines had two cores, which the tunnel saturated in every fault. The question for the second try: **does it hold with the
fixes K803 to K805, on four cores?** A last small cluster asks **how the peak grows from 3 to 30 such machines**.

## All runs

No run had a wrong answer. "Complete" includes reading all records back, `verify`, and the check of the new tables.

| Nodes | Writes/s, and as many reads | Outcome | Failed writes outside the cut-off region | Converged after restart / erased disk / heal, s |
| --- | --- | --- | --- | --- |
| 30 local, on 10 shared cores | 3,000 | Complete. The roll stopped once for latency, and was repeated. | 25 | 0 / 3 / 1 |
| 300 local, 10 shared cores | 1,000 | **Failed** in the set-up: 300 nodes of 0.5 prepared statements at once, and their handshakes timed out. | | |
| The same | 1,000 | **Failed:** 0.5 lost its clock before any restart. The roll then hit [K800](bugs/K800-roll-restarts-isolated-nodes.md). | | |
| The same | 300 | **Failed:** the third batch of the roll ended in a lasting loss of the clock, at 0.03 cores per node. | | |
| 300 local, 32 shared cores | 1,000 | Complete, with 400 tenants and 50 new ones | 24 | 1 / 5 / 12 |
| 30 machines, 2 cores | 12,000 | Complete. It showed [K801](bugs/K801-cut-off-region-polls.md) and [K802](bugs/K802-empty-datagrams-on-rare-links.md). | 66, all in the rolls | 2 / 7 / 9 |
| 300 machines, 2 cores | 60,000 | [**Collapsed** in the upgrade](#first-run-a-collapse-in-the-upgrade) | 6.4 million, 22% | |
| The same, without the upgrade | 60,000 | [**Onboarding failed**](#second-run-faults-on-two-cores) | 646,000, 4% | over 40 / over 40 / 39 |
| 300 machines, 4 cores | 60,000 | [Complete](#third-run-complete) | 46,212, 0.1% | 20 / 5 / 45 |
| 30 machines, 4 cores, without the upgrade | 12,000 | Complete, with 400 tenants and phases of half the length | 0 | Not evaluated |
| 300 machines, 4 cores, without the upgrade | 60,000 | [Complete](where-time-goes.md#first-table) | 14,282, 0.1% | 8 / 5 / 8 |
| 300 machines, 4 cores | 60,000 | [Complete](where-time-goes.md#second-table) | 10,627, 0.02% | 6 / 4 / 38 |

The three failed local runs had 100 or 400 tenants, and the emulator had a raised priority in the last two on 300 local nodes. In the complete local runs most failures
were retries that were [refused as late](../docs/write-order.md#late-writes), or whose first attempt timed out on a silent node. The monitor of 300 local nodes missed about half
of its samples. "Converged" is the last second of the phase in which any node did not serve or lagged by over 1 s, while the load continued.

## First run: a collapse in the upgrade

With K800 to K802, and 24 million records. Release 0.5 served the load with a median of 130 to 142 ms, on 0.7 of two cores. The first batch stopped east's three time servers
([K803](bugs/K803-roll-stops-all-time-servers-of-region.md)). Within two seconds all machines were saturated, at 13,000 packets/s instead of 2,000.

We expected that to end once all nodes ran 0.6. **It got worse**: 43% of the writes failed, against 11% during the rollback
([K804](bugs/K804-shed-writes-reserve-cells.md)). Finalization failed five times, so the load was stopped before the faults. All records were read back,
finalization then took 9 s, and `verify` agreed.

## Second run: faults on two cores

The same machines and binary, with a new cluster in format 5 and 6 million records. The steady p99 was 104 / 99 / 495 ms. Unlike in release 0.4, each overload ended by itself.

| Phase | Failed writes outside the cut-off region | Finding |
| --- | --- | --- |
| Power loss | 357,000 | Most nodes of all regions had no clock for 6 s ([K805](bugs/K805-all-nodes-dial-time-servers.md)). |
| Restart, erased disk | 97,000 and 29,000 | About 15 machines with low ids stayed saturated for over 80 s ([K806](bugs/K806-survivors-of-power-loss-saturate.md)). |
| Cut-off, heal | 4,700 and 159,000 | At the heal, 245 nodes lost their clocks, while connections per node rose from 570 to 900. |

An onboarding tenant gave up after a minute of timeouts. The check of the new tables then found a table missing, as it must after an incomplete onboarding. It was
another tenant's, and the tool reports only one error, so that tenant's failure is inferred. All records were read back, and `verify` agreed.

## Third run: complete

Commit `d501a55b` with K803 to K805, two event loops per node, and 12 million records. The timetable had six batches per region instead of three. **The fixes, the
batches and the cores changed together, so no gain is known by itself.** The hypervisor withheld half a core of the median machine, and up to three of the worst: ten
times as much as in the steady phases of the earlier runs. Two clients were still loading during the first 17 s of the upgrade.

| Phase | Seconds | Write p50, east / west / europe, ms | p99 | Worst second's p99 | Failed writes | Cores of all nodes |
| --- | --- | --- | --- | --- | --- | --- |
| Half upgrade | 126 | 139 / 136 / 145 | 657 / 576 / 466 | 1,479 / 1,208 / 1,042 | 52 / 13 / 1 | 101 |
| Rollback | 126 | 139 / 137 / 145 | 431 / 571 / 304 | 1,077 / 1,413 / 1,311 | 16 / 14 / 0 | 92 |
| Upgrade | 243 | 141 / 139 / 147 | 836 / 952 / 965 | 2,196 / 2,019 / 1,921 | 496 / 624 / 661 | 110 |
| Finalization | 25 | 145 / 139 / 155 | 1,573 / 1,335 / 1,933 | 2,064 / 2,196 / 2,794 | 50 / 16 / 502 | 124 |
| Steady | 30 | 88 / 86 / 148 | 383 / 172 / 729 | 466 / 458 / 1,042 | 0 / 0 / 1 | 85 |
| Onboarding | 15 | 85 / 82 / 106 | 367 / 422 / 690 | 463 / 598 / 1,061 | 0 / 0 / 1 | 91 |
| Power loss | 30 | 84 / 98 / 163 | failed | failed | 11,522 / 16,504 / 13,142 | 110 |
| Restart | 40 | 80 / 76 / 107 | 435 / 461 / 606 | failed | 344 / 958 / 783 | 87 |
| Erased disk | 41 | 75 / 76 / 102 | 143 / 239 / 419 | 344 / 502 / 600 | 0 / 0 / 1 | 78 |
| Europe cut off | 60 | 77 / 74 / failed | 223 / 326 / failed | 2,245 / 2,359 / failed | 329 / 133 / 1,096,970 | 124 |
| Heal | 49 | 80 / 78 / 166 | 578 / 573 / failed | 1,335 / 1,417 / failed | 33 / 16 / 57,604 | 108 |

"Failed" means that over 1% of the writes did. Reads had a median of 3 to 14 ms, and about as many failures in the faults.

![Write p99 and rate in each second](images/saltmere-0.6-300.png)

- **Onboarding** created 12,500 tables in 72 s, through the power loss, with 1,790 repeated statements. The median `CREATE` took 329 ms.
- **Finalization** needed two attempts, because one node did not answer in time. `verify` compared 12 million rows in 36 s.
- **The clock.** East's time servers were replaced 7.4 s after the power loss. At most nine nodes lacked a clock, in three samples, against 278 in the second run.
- **Convergence after the heal misses the 30 s by the command's rule.** All replicas but one had caught up after 9 s, and that one after 18 s. But 42 to 44 s after the heal,
  another node lacked its clock and lagged by up to 2.9 s. The hypervisor withheld 2.3 to 3.0 of the four cores of both.

## Peak

Uniform updates in a closed loop, from 12 clients with 16 tenants each, for 10 s and without retries. Each node had two event loops. The nodes' CPU time was not
recorded, and only one concurrency was tried per size. On 300 machines the clients may have been the limit.

| Machines | In flight | Successful writes/s | Of linear, from the previous size | Failed |
| --- | --- | --- | --- | --- |
| 3 of 4 cores | 25,000 | 160,000 | | 6 writes |
| 30 of 4 cores | 197,000 | 874,000 | 55% | 0.5% |
| 300 of 4 cores | 786,000 | 2,240,000 | 26% | 0.8% |
| 300 of 2 cores, with the binary of the second run | 393,000 | 1,850,000 | | 0.1% |

**The peak grows far less than linearly**, and on 300 machines it is below the 3,360,000 of release 0.4, which had other machines and a partly open loop. Neither was
profiled. On 30 machines east completed half as much as the other regions. [An open loop](where-time-goes.md#the-peak) later reached 4,420,000.

## Open

- [K832](bugs/K832-slow-replica-fails-writes-in-partition.md): writes fail on starved machines while a region is cut off, and after the heal.
- [K807](bugs/K807-writes-fail-during-roll.md): a few writes fail during a roll.
- Whether the upgrade holds on two cores with the fixes, and whether K804 ends a collapse. The third run had none.
- The data was 5 to 10 GB per region, so the rebuild of the erased disk says nothing about a full node.

## Questions for the next runs

One machine gives 300 nodes a tenth of a core each, so it cannot show **where the time goes at the full rate**, what the busiest nodes do in a power loss, or
what limits the peak. 30 machines rehearse the sampling and give the peak's profile at that size. 300 machines then give [the table](where-time-goes.md).

That run led to the fixes of K806, K830 and K831, which the simulation checks only one by one. A second run on 300 machines asks: **do writes still fail in the power loss
and the heal, and why do they fail in the rolls?**
