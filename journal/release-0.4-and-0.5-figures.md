# Figures of releases 0.4 and 0.5

These were the manual's figures before release 0.6. The first section measures release 0.5, and the next five builds shortly before 0.4, whose writes did not wait
for the version lead; [their runs](release-0.4-runs.md) are listed separately. The machines were idle. Latencies are milliseconds for east / west / europe on the reference WAN.

## Release 0.5 against 0.4

The releases ran alternately on one machine of 32 cores. Figures are the median (worst) of three runs, and latencies those of east.
[The journal](release-0.5-costs.md) has the commands and each run.

| | 0.5 | 0.4 |
| --- | --- | --- |
| Write p50, nine nodes at 3,600 requests/s | 130 (131) | 64 (65) |
| Write p99 | 131 (133) | 78 (83) |
| Read p99 | 64 (65) | 7.3 (10.4) |
| Server CPU per request at that load, µs | 379 (512) | 741 (791) |
| Conditional write p50, uncontended | 304 (304) | 125 (126) |
| Conditional additions to one set per second, 50 clients | 117 (117) | 197 (197) |
| Updates per second, three nodes without WAN, 4,096 in flight | 80,600 (80,500) | 361,000 (308,000) |
| The same per server CPU second | 14,200 (12,600) | 39,300 (35,100) |

A busy host slowed two runs of 0.4 most. Its undisturbed run had a p99 of 62 for writes and 0.6 for reads, at 441 µs per request.
In the last two rows, the 50 ms that each write waits limit 0.5 to 81,900 per second. Its peak with more requests in flight is not measured.

## Latency beside a slow or failed node

`make bench-faults ARGUMENTS="--systems tidemark --fault-seconds 4 --warmup 2"` runs the cluster and gocql on one machine
of 8 cores, with the [recommended settings](../docs/drivers.md) and `LOCAL_QUORUM` reads. One node in east has the fault, and
clients keep using it. Cells are the worst second's p99, as the median of three runs, with east's worst run in parentheses. No
request failed and no read was stale.

| Fault | Writes, first second | Later | After the heal | East's other coordinators | East's reads |
| --- | --- | --- | --- | --- | --- |
| None | 65 / 65 / 85 (78) | 68 / 70 / 88 (72) | 74 / 73 / 94 (77) | 69 (72) | 7 (7) |
| Slow disk | 91 / 150 / 152 (91) | 90 / 153 / 152 (93) | 86 / 144 / 148 (87) | 73 (74) | 8 (10) |
| CPU starvation | 189 / 147 / 147 (189) | 191 / 147 / 147 (264) | 145 / 137 / 142 (182) | 69 (76) | 191 (199) |
| Jitter | 152 / 146 / 147 (157) | 157 / 147 / 147 (157) | 143 / 144 / 146 (145) | 65 (73) | 156 (156) |
| WAN links cut | 274 / 147 / 147 (322) | 65 / 64 / 85 (73) | 66 / 66 / 85 (76) | 64 (71) | 63 (65) |
| Pause | 737 / 147 / 148 (742) | 283 / 149 / 149 (288) | 184 / 144 / 145 (185) | 72 (74) | 292 (293) |
| Kill | 344 / 146 / 147 (347) | 84 / 144 / 144 (89) | 85 / 145 / 147 (87) | 84 (89) | 193 (195) |

West and europe stay within about 10% of the new minimum. **East misses that target**: requests to the faulty node wait for
the driver's speculative attempt, and the first writes wait for its read lease.

On 30 separate machines of two cores, with TLS and 200 writes/s per node, the p99 without a fault was 74 / 76 / 97 in one run.
Through the same six faults, none of 1.6 million requests failed.

## Cost

At 200 writes/s and as many reads per node, on nine nodes. Each of three 8-core machines ran both releases
(`make bench-cost ARGUMENTS="--old-binary build/releases/0.3/tidemark --rates 3600 --repeats 1 --records 20000 --warmup 100 --duration 60 --loops 2"`):

| | 0.4, median (worst) | 0.3 |
| --- | --- | --- |
| Server CPU per request | 516 (654) µs | 610 (709) µs |
| Disk bytes per write | 6,730 (6,980) | 12,250 (12,680) |

**The target of half the CPU is missed.**

Saturated with Zipf updates, three nodes make 40,900 (38,400) durable writes per CPU second, and Cassandra 5 with group
commit 3,290 (2,940). The ratio is **12.4 (10.4)**, and the target 10
(`make bench-compare ARGUMENTS="--systems tidemark cassandra-group --workloads update"`, 32 cores, three alternating runs).

Still, **0.4 makes about a quarter fewer writes per core than 0.3**. Three nodes with two loops and the load
generator share 8 cores, without WAN delay, on 100,000 records. Figures are requests per server CPU second, as the median
(worst) of three alternating runs of 7 s:

| Workload | 0.4 | 0.3 |
| --- | --- | --- |
| Update, Zipf | 33,500 (32,500) | 45,400 (45,100) |
| Update, uniform | 32,300 (32,100) | 47,200 (42,900) |
| Append | 17,600 (17,300) | 22,400 (21,900) |
| Point read | 91,700 (78,200) | 100,900 (93,600) |

[Conditional writes](conditional-writes.md) take 123 to 124 ms without contention, and Cassandra's 126 to 128
(`make bench-conditional ARGUMENTS="--duration 10"`, 32 cores, three runs). Fifty clients that add to one set apply 194 to
198 per second, against 0.7 to 1.8. Release 0.5 [adds waits](../docs/conditional-writes.md#cost) that these figures lack.

## Tenants and overload

A light tenant sends 1,000 requests/s while a heavy one offers three times the capacity
(`make bench-fairness ARGUMENTS="--seconds 5"`, 32 cores, median and worst of three runs). Alone, the light tenant's p99 is 61.4 for
writes and 0.4 for reads. None of its requests failed.

| Heavy tenant | Light write p99 | Light read p99 | Heavy tenant's share of the capacity |
| --- | --- | --- | --- |
| Uniform updates | 67.6 (67.6) | 1.9 (2.0) | 45% (41%) |
| Scans of 100 rows | 63.7 (66.6) | 1.4 (1.6) | 63% (62%) |
| CREATE, INSERT, TRUNCATE, DROP | **69.9 (70.9)** | **5.0 (5.6)** | 62% (60%) |
| Writes of 1 MB | 66.0 (66.0) | **3.2 (3.4)** | 23% (19%) |

Bold cells miss the bounds of 10% more for writes and 2 ms more for reads. Every share misses the target of 80%.

At three times their capacity, three nodes complete 74% (65%) of it and refuse the rest, in a median of 15 to 19 ms
(`make bench-overload ARGUMENTS="--factors 3 --seconds 20"`, 32 cores). The target is 90%.

## Storage

| Benchmark | Result | Target |
| --- | --- | --- |
| `bench-large-rows`: one element of a map of 100,000; a row beside 50,000 range deletes | 0.2 ms each | |
| The same: the first read after deleting a million rows | **0.6 to 0.8 s**, then 0.2 ms | |
| `bench-write-amplification --duration 450`: table files at 600 writes/s, memory limits of 2 and 16 GiB; one run | 151 and 167 KB/s | 1,382 |
| The same at 10 writes/s | 14 and **1,311 KB/s** | 72 |
| `bench-large-node --megabytes 5000 --warmup 20 --duration 120`: disk reads per Zipf and uniform read; one run | 1.1 and **1.9** | 1.5 |

## Operations

| Event | Result |
| --- | --- |
| Upgrade from 0.3 and rollback, 9 nodes, 4,000 tenants (`bench-roll`, three runs) | No failed write; worst second 148 / 149 / 150 (180 / 153 / 179) |
| Replacing a live and a dead node of 5 MB (`bench-replace --rate 900`, three runs) | 13.4 and 8.3 s at worst |
| 4,000 logins to a restarted node (`bench-logins`, 32 cores, three runs) | 2.9 (3.1) s |
| An idle node of 99 (`bench-idle`) | 0.65% of a core, 41 MiB |
| Europe returns after 10 minutes at 60,000 writes/s; 30 machines, one run | Current after 23 s; none of 39.6 million writes failed |

## Release 0.6 before its optimized build

`make bench-compare ARGUMENTS="--systems tidemark --workloads update,read,scan append --cores-per-node 2 --memory-mib 4096 --records 100000 --concurrency 16384 --warmup 4 --duration 9"`,
alternately on an idle machine of 32 cores. The cells are requests per server CPU second in each of three runs, which are too short for much compaction. **Every target is missed.**

| Workload | 0.5 | 0.6 (`6ce7a9e`) | Ratio of the medians | Target |
| --- | --- | --- | --- | --- |
| Update | 48,203, 46,308, 44,756 | 41,778, 33,731, 43,130 | 0.90 | 2 |
| Point read | 130,309, 116,857, 118,523 | 135,569, 114,877, 137,776 | 1.14, within the noise | 2 |
| Scan | 2,581, 3,215, 4,354 | 2,917, 3,122, 4,201 | 0.97 | 1.5 |
| Append | 25,859, 26,816, 29,913 | 22,464, 22,167, 20,189 | 0.83 | 1.5 |

`make bench-archive ARGUMENTS="--repeats 1 --duration 10 --records 2000000"` ran three times on such a machine, with nine nodes on the reference WAN.

| [Point-in-time restore](../docs/point-in-time-restore.md) | Result | Target |
| --- | --- | --- |
| Further CPU per update with a history, at 60,000 per second | 9, 13 and 17% | 30% |
| Archiving 2 million new rows, 490 MB | 16 s | |
| Restoring them | 29 s, or **69,000 rows/s** | 500,000 |

That cluster is not saturated, and makes only 5,100 updates per CPU second. A saturated one has not been measured, and probably pays a larger share for its history.

## One large node, before release 0.5

`make bench-large-node` gives a node three shards and 25 times its memory in data, page cache included, and sends it 1,400
requests/s for 30 minutes. [One run each](large-node.md), on AMD EPYC virtual machines of differing speed. Cassandra
had far more memory.

| | Tidemark, 2 GB | Tidemark, 20 GB | Cassandra, 2 GB | Cassandra, 20 GB |
| --- | --- | --- | --- | --- |
| Write p99 of the worst 3 minutes, ms | 12.5 | 9.3 | 22.8 | 12.0 |
| Read p99 of the worst 3 minutes, ms | 10.0 | 6.0 | 14.5 | 6.0 |
| Disk reads per point read: Zipf, uniform | 1.23, 1.76 | 0.76, 1.48 | 0.57, 1.09 | 1.02, 1.97 |
| Bytes per write after 3 minutes: table files, all | 1,510, 4,870 | 1,450, 4,990 | -, 2,310 | -, 2,700 |
| Table files / data | 1.05 | 0.99 | 0.97 | 0.95 |
| Peak resident MiB | 105 | 321 | 3,431 | 3,855 |
| Restart after SIGKILL, worst of 3, s | 2.5 | 2.5 | 42 | 28 |
| Scrub, CPU seconds per GB | 7.6 | 8.2 | | |

With the current, larger block cache, a run of 200 s on 20 GB needed 0.62 and 1.05 disk reads per point read.
