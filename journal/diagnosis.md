# Diagnosis of a slow tenant

**Problem.** The page showed dead nodes and partitions, and nothing of a tenant. With `local degrade --disk-iops 2` it blamed the clock or
a healthy node, and said "Healthy". Hot keys were tokens on three nodes' pages. "Slow reads" named 3 to 7 healthy nodes of 45 at every refresh,
because it compared each node's p99 with its region's median, and 1% of strong reads moves a p99 from 1 ms to 60 ms.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who finds a problem's start | Each node, with a threshold. A hot key that arrives through 45 coordinators is below every local threshold, and a key that was already warm keeps its old start. | Nodes keep 5 s windows with their four highest partitions, statements and throttled tenants. The node that is asked sums them and finds the episodes. |
| When windows travel | Gossip or a standing collector: a cost while nobody looks. | On request, and only those that the asking node lacks. A reply does not grow with tenants (`NodeHistoryTest`). |
| Any tenant's figures | A histogram per tenant and window: 4,000 × 360 × 184 bytes on each node. | 24 bytes per active tenant and minute, by the hash of its name, fetched for one name. The price is a mean and a maximum instead of a p99. |
| Sampling partitions | One in 64 statements. At 12 requests/s per node, a window has one sample. | About 64 samples per second and loop at any rate. That is also less work at the peak. |
| A slow request's values | Retaining each request's body: a copy per request. | The execution offers its values when it ends, and they are formatted only if the request is sampled, slow, failed or traced. |
| The slow replica | Passing each replica's latency up through the write path. | The request's shard, joined with the problems of its time. It names no replica whose trouble has no rule. |
| A stuck sync | The mean of finished syncs shows nothing. | The total includes the sync in progress. |
| The page's refresh | `meta refresh` clears the selection and ends on the browser's error page. | One script from the node's own origin. All text is still escaped on the server. |
| Traces on other nodes | A replicated table: a traced read would write, and fail with the fault that it is meant to show. | The trace's id names its coordinator, which any node asks. |

**A false alarm of the first version.** In a rehearsal, one tenant's wait for its rate quota marked six healthy nodes as "Slow writes", with a
p99 of 4.4 s. The nodes' histograms now leave that wait out. The tenant's own figures keep it.

## Cost

Shares of the CPU of three nodes with one loop each, under the load generator's mixed workload for 4,000 tenants. `perf record --call-graph dwarf`
took about 20,000 samples of a build without the profile, once per rate, on a busy machine. No page was open and no keyspace had a quota. The figures
include the recording that existed before.

| With their callees | 6,000 requests/s | 40,000 requests/s (42 µs each) |
| --- | --- | --- |
| `record_request` | 0.47% | 0.84% |
| `describe_execution`, `sample_partition` | 0.32% | 0.42% |
| The loops' samples, each second | 0.21% | 0.28% |
| Closing windows | 0.10% | 0.11% |
| The quota's scan of the catalog, and saving the ledger | 0.20% | 0.10% |
| Sum | 1.3% | 1.75% |

The limit is 2%. Not counted: the quota's reads on the loops, and two clock readings per sync. A page of 45 nodes took 0.27 s and 72 KB; 300 nodes were not tried.

## Blind trial

45 local nodes on the `reference` network served 30 tenants with 500 uneven requests/s. A script injected four faults in a random order, at random
times and targets. A model that had seen neither the script nor the page's code got only the URL of one node's page. It had read the code that
records requests. It answered from one load of the page, in under a minute.

| Fault | Injected | Answer | Start in the answer |
| --- | --- | --- | --- |
| A quota of 10 requests/s for `delta_lines` | 06:28:35 | That role and quota | 06:28:35 |
| 120 writes/s to `fjord_freight.shipments`, `id = 59908` | 06:29:08 | That table and key | 06:29:10 |
| `--disk-iops 2` on node 28 | 06:29:40 | That node | 06:29:40 |
| A filtering scan of `ember_cargo.shipments`, 0.7 times a second | 06:29:54 | That statement | 06:29:55 |

It also named what misled it. The machine was overloaded, and the load generator stalled at times. The changes were not tried blind again.

| Complaint | Change |
| --- | --- |
| A pause split one cause into several rows, with six rows of "Slow writes" between them. | A problem that returns within a minute keeps its row. Overlapping symptoms share one, below the causes. |
| Timeouts of the stalled client looked like a fault of the servers. | A request's age on arrival is one of its causes. |

## Limits

- The history is 30 minutes long. An older problem has the start "before" its first window.
- A crash loses the node's last 30 s of windows, unless another node has fetched them.
- Windows follow wall clocks. A node whose clock is wrong by more than a few seconds adds to the wrong windows.
- A trace has no events from inside the replicas.
