# Figures of release 0.3

[Benchmarks](../docs/benchmarks.md) describes the method and has the command for every figure.

## Baseline

`baseline` is commit `2d59000`, the first that was shown to do the main job end to end: a verified mixed load through all of nine
nodes on the reference WAN, no loss when every node is killed, and refusal with two replicas down. The tests for that
are `tests/fault/test_main_job.py` and `tests/fault/test_node_loss.py`. Later speed work is measured against it:

```sh
git worktree add build/baseline 2d59000 && make -C build/baseline build
make bench-compare ARGUMENTS="--systems tidemark --baseline-binary build/baseline/build/release/tidemark"
make bench-latency ARGUMENTS="--binary build/baseline/build/release/tidemark"
```

The figures below are single runs on a 32-core AMD EPYC virtual machine whose cores and disk carried other load.

Nine nodes with two cores each, reference WAN, half updates and half LOCAL_ONE reads, 100 tenants, Zipf 0.99
(`make bench-latency ARGUMENTS="--rates 2000 30000 120000 --repeats 1 --duration 6"`). Latencies are in milliseconds,
for east / west / europe, where the minimum for a write is 60 / 60 / 80. No request failed.

| Requests/s | Write p50 | Write p99 | Read p50 | Read p99 | Server cores |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 62.6 / 62.7 / 82.7 | 72.7 / 74.0 / 93.7 | 0.4 / 0.4 / 0.4 | 5.0 / 4.2 / 4.5 | 1.7 |
| 30,000 | 71.7 / 71.9 / 92.2 | 103 / 110 / 133 | 0.8 / 0.8 / 0.8 | 8.2 / 9.1 / 10.7 | 5.2 |
| 120,000 | 81.9 / 81.9 / 104 | 145 / 145 / 165 | 3.1 / 3.1 / 3.2 | 18.8 / 17.7 / 20.2 | 7.3 |

Three nodes with two cores each, saturated with Zipf updates of 200,000 records, made 133,000 durable writes/s, or 49,800
per server CPU second
(`make bench-compare ARGUMENTS="--systems tidemark --repeats 1 --cores-per-node 2 --memory-mib 4096 --records 200000 --duration 8"`).

## Throughput

Three nodes on an otherwise idle 32-core AMD EPYC virtual machine, no WAN delay, a closed loop, every answer checked. Figures
are requests per server CPU second over all three nodes, as the median (worst) of three rounds.

**On Zipf updates, Tidemark makes 16 times as many durable writes per CPU second as Cassandra 5**; the target is 10.
`make bench-compare` alternated the systems, one cluster at a time with four cores per node, at commit `6b28ff4` (release 0.2's code).

| System | Updates per CPU second | Tidemark's ratio |
| --- | --- | --- |
| Tidemark | 56,200 (49,900) | |
| Cassandra, group commit | 3,520 (3,370) | 16x |
| Cassandra, batch commit | 3,390 (3,130) | 17x |
| Cassandra's default, which acknowledges before it syncs | 7,030 (6,950) | 8x |

The next table comes from shorter rounds (`bench/throughput_round.sh tidemark` or `cassandra`): two cores per node, 100,000
records, 15 measured seconds (5 for Tidemark's 1 MB values), and up to four clusters at once on separate cores and one disk.
Tidemark is commit `ce2c314`, and none of its requests failed. Cassandra warmed up for 60 s (40 s for 1 MB values). **The two
columns were measured on different occasions on the same kind of machine, and were not alternated.**

| Workload | Tidemark | Cassandra 5, group commit | Ratio | Target |
| --- | --- | --- | --- | --- |
| Update, Zipf 0.99 | 66,400 (65,900) | 3,020 (2,690) | 22x | 10x |
| Update, uniform | 69,100 (59,700) | 2,450 (2,340) | 28x | 10x |
| Point read, Zipf 0.99 | 172,000 (166,000) | 6,990 (6,940) | 25x | 5x |
| Point read, hottest key | 199,000 (198,000) | 14,800 (14,100) | 13x | 5x |
| Unprepared update | 39,200 (38,900) | 2,310 (2,100) | 17x | 2x |
| Append | 51,300 (51,300) | 1,940 (1,780) | 26x | 2x |
| Batch of 10 rows | 3,610 (3,600) | 1,230 (1,130) | 2.9x | 2x |
| Range of 20 rows | 27,300 (25,500) | 4,310 (3,950), two runs | 6.3x | 2x |
| Scan of 100 rows | 3,730 (3,160) | 378 (289) | 9.9x | 2x |
| Read of 1 MB | 1,050 (993) | 482 (464) | 2.2x | 2x |
| Write of 1 MB | 85 (82) | 57 (52) | **1.5x** | 2x |

**The target for writes of 1 MB is missed.** [The journal](throughput.md#three-rounds-of-release-03) has every round.

So few records mostly stay in Tidemark's write buffers. **Size a cluster by the following figures** from the same rounds, which have
1.5 million records and a memory limit of 1 GiB, and so include flushes and compactions:

| Durable updates | Per CPU second | Target |
| --- | --- | --- |
| Zipf 0.99 | 54,700 (54,000) | 30,000 |
| Uniform | 40,100 (38,600) | 20,000 |

go-ycsb, on the stock Go driver, measured 29,900 (27,500) Zipf updates of one attribute per CPU second, at 60,400/s on
200,000 records. In Cassandra's rounds it measured 2,120 (2,110), a ratio of 14x.

### Peak

Three nodes of 8 cores and the client share an idle 32-core AMD EPYC virtual machine and its disk: Zipf updates of 300,000
records, no WAN delay. Latencies are p50 / p99 in milliseconds, in an open loop, as the median (worst) of three runs.
The first row is `bench/throughput_round.sh tidemark` at commit `ce2c314`, with 6 s at each rate and each run's worst region.
The second is an earlier build with stage timers, with 5 s at each rate.

| Configuration | Peak writes/s | At 480,000/s | Near the peak |
| --- | --- | --- | --- |
| `loop_count = 6`, `busy_poll_micros = 300`, 3 connections | 1,148,000 (1,071,000) | 2.1 / 4.5 (4.9) | At 80% of the peak: p50 5.8 (9.3); p99 299 in the best run |
| 8 loops, 8 connections | 1,267,000 (1,245,000) | 3.1 / 9.0 (10.9) | At 800,000/s: 4.9 / 15.3 (20.7) |

The target of 600,000 writes/s is met, and the median p99 is under 10 ms at 80% of that target. **At 80% of the measured peak
(857,000 to 940,000/s), the target of 10 ms is missed.** In two of those three runs, 1% of the writes failed, and 2 to 3% in the
worst region, which therefore has no finite p99. For low latency, leave two cores of eight without a loop.
[The journal](peak.md) divides the latency into stages.

### Data at ten times the memory limit

`make bench-memory`: three nodes with two cores and a limit of 256 MiB each, and 6.7 million records (2.7 GiB of table files on
each node), evicted from the page cache every second. Half of the requests are uniform updates and half are reads. This run lasted
18 minutes (`ARGUMENTS="--duration 1080"`) on an 8-core AMD EPYC virtual machine that ran nothing else; its host withheld 3% of the CPU time.

| Figure | Result |
| --- | --- |
| Requests/s | 20,000; none failed |
| Writes in the slowest second | 9,670 of 10,000 |
| Read p50 / p99 | 1.6 / 21 ms |
| Write p50 / p99 / maximum | 3.4 / 32 / 164 ms |
| Peak resident memory, while loading and afterwards | 135 and 139 MiB |
| Bytes written on each node for an update of 66 bytes | 2,064, or 31x: 716 to the log with its padding, the rest to table files |
| Loading at full speed | 70,800 writes/s; 48,100 in the slowest second; 70 were refused |
| Wrong answers, all records read back | 0 |

**No run of 30 minutes has been made on an idle machine.** One at 6,000 requests/s shared its cores and disk with other work (load
average 102 to 340). It kept the limit, at 140 MiB, and loaded without a refusal, but 15,500 of 10.8 million requests failed, 9,018 of
them by timeout. The worst region's p99 was 79 ms for reads and 383 ms for writes, and write amplification was 32x. The cause of the
failures was not traced, and the final read-back was not run.

### Overload

Three nodes with two loops share one disk that is capped at 45 MiB/s, on a machine of the same kind. [Memory and overload](../docs/memory.md)
describes the mechanism. What exceeds the capacity is refused, or waits in the client's socket.

| Load | Release 0.2 | Current |
| --- | --- | --- |
| 32 concurrent writes of 1 MB; the disk allows 15/s | 0.2 to 0.5/s in three runs | 14/s in each of three runs, with at most one timeout |
| 200,000 updates/s offered, limit 256 MiB; one run | 0/s; 725 MiB | 57,000/s, with the disk at its cap; 156 MiB |

```sh
build/bench/loadgen -allow-failures -workload large-write -concurrency 2048 -large-records 32 -duration 30s
build/bench/loadgen -allow-failures -workload update:uniform -records 50000 -rate 200000 -connections 8 -duration 20s
```

## Latency

The load is 60,000 updates/s and as many LOCAL_ONE reads in an open loop, with 100 tenants and Zipf 0.99. Figures are
milliseconds for east / west / europe, where the minimum for a write is 60 / 60 / 80. The nodes use
[`dedicated_cores` and `busy_poll_micros = 1000`](../docs/configuration.md), and the client polls too. No request failed.

### On one machine

The nodes, the emulated reference WAN and the client share an otherwise idle 32-core AMD EPYC virtual machine and its disk.
Each cluster ran three times for 6 s at commit `2adc9d2`. The table has the median, and the worst region of the worst run.

```sh
OPTIONS="--dedicated-cores --busy-poll-micros 1000 --polling-client"
make bench-latency ARGUMENTS="$OPTIONS --nodes 3 --cores-per-node 6 --loops 3 --rates 10000 120000 240000 --warmup 4 --duration 6"
make bench-latency ARGUMENTS="$OPTIONS --loops 1 --connections 1 --rates 120000 --warmup 6 --duration 6"
```

| Cluster | Write p50 | Write p99 | Highest ratio, median (worst) | Read p50 | Read p99 (worst) | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes of 6 cores | 61.4 / 61.4 / 81.4 | 63.1 / 63.0 / 83.2 | 1.052x (1.22x) | 0.07 | 0.74 / 0.83 / 0.77 (1.0) | 9.6 |
| 9 nodes of 2 cores | 62.2 / 62.2 / 82.2 | 65.8 / 66.1 / 85.0 | 1.10x (1.19x) | 0.09 | 1.9 / 1.2 / 2.0 (3.9) | 10.3 |

**The target of 1.05x for writes is missed**: by 0.1 ms in east on three nodes, where one of the three runs met it, and by
3 ms on nine, whose logs share the disk. The target of 1 ms for reads is met on three nodes only. One run of three nodes
without any of the `OPTIONS` had a write p99 of 63.5 / 63.6 / 83.5 and a read p99 of 1.3, on 7.1 server cores. The options
matter most where the host is busy. [The journal](write-latency.md) divides the latency into stages.

![Median latency against load, on three nodes](images/latency.png)

#### Through a failure

Nine nodes, with a fault of 3 s in east and clients on the surviving nodes
(`make bench-failure ARGUMENTS="$OPTIONS --loops 1 --connections 1 --fault-seconds 3 --warmup 3"`). The table has the worst
one-second write p99, recovery included, over three runs per fault. The new minimum is 80 / 140 / 140, and the target is
1.10 times that.

| Fault | Worst second, median | Highest ratio, median (worst) | Failed writes |
| --- | --- | --- | --- |
| A node is killed | 84.0 / 145.4 / 145.9 | 1.05x (1.08x) | 0 |
| A node is paused | 83.5 / 144.9 / 145.4 | 1.04x (1.08x) | 0 |
| A node is cut off | 83.5 / 145.4 / 144.9 | 1.05x (1.08x) | 0 |
| The region is cut off | - / 145.4 / 145.4 | 1.04x (1.04x) | 0 |

The row of the cut-off node is from commit `c456f1c`. It has little margin: the writes that the node accepted in its last 30 ms
start again elsewhere, and are about 1% of its region's second. A node that loses its links one after another does worse.
For at least 2 s after a killed node has restarted, p99 in the other regions is about 20 ms above their usual minimum.

![Write p99 through each failure](images/failure.png)

### On separate machines

Each node has its own 8-core AMD EPYC virtual machine, with TLS and two loops. A region's client runs on a node's machine
(`loadgen -busy-poll -connections 1 -rate 40000`; see [runs on many machines](../bench/README.md#runs-on-many-machines)). The WAN is
a tunnel on the same cores, and the hosts withheld up to 0.8 cores per machine. `bench/round_trip.py` measured the network
alone during each run. Release 0.2 had four unpinned loops. Two clusters of three nodes each ran both builds alternately,
three times for 20 s; the table has the median (worst).

| Build | Write p50 | Write p99 | Read p99 |
| --- | --- | --- | --- |
| The network's round trip | 61.5 / 61.5 / 81.8 | 66.6 / 66.9 / 86.9 (68 / 67 / 90) | |
| 0.3 | 62.6 / 62.6 / 83.1 | 71.9 / 71.9 / 94.0 (73 / 73 / 109) | 3.2 / 3.7 / 5.7 (4.9 / 6.5 / 15) |
| 0.2 | 64.2 / 65.4 / 87.7 | 91 / 110 / 163 (104 / 207 / 274) | 24 / 40 / 69 (33 / 126 / 172) |

**Both targets are missed here.** Write p99 is 1.08 times the p99 of the measured round trip, and 1.20 times the nominal one.

With a second node in east, each fault lasted 4 s, three times under one continuous load. The p99 of the measured round trip
that is then the minimum was 89 / 149 / 149, and 153 for the lost region. No request failed and no answer was wrong.

| Fault | Worst second's write p99, median (worst) | Median's highest ratio to the measured (nominal) minimum |
| --- | --- | --- |
| A node is killed | 91 / 161 / 156 (130 / 230 / 254) | 1.08x (1.15x) |
| A node is paused | 90 / 168 / 165 (97 / 181 / 170) | 1.13x (1.20x) |
| A node is cut off | 92 / 175 / 166 (103 / 187 / 180) | 1.17x (1.25x) |
| The region is cut off | - / 212 / 195 (- / 252 / 253) | 1.39x (1.51x) |

Reads in east, half of which lose their home replica, had a one-second p99 of 210 to 390 ms during a node's fault.

## Catch-up on separate machines

Europe is cut off for 10 minutes while the other regions take the writes, which go on after the heal. The nodes are AMD EPYC
virtual machines with the reference WAN, TLS and default settings (`bench/write_configs.py`, `loadgen -workload update:zipf -rate
30000 -records 1000000 -tenants 16` in each of two regions, and the criterion of `bench/convergence.py`). Their traffic passes through a
tunnel on their own cores. The limit is 30 s. Each row is one run; [the journal](catch-up-backlogs.md) has all runs.

| Cluster and load | Time until no replica lags | Catch-up rate per node | Wrong answers |
| --- | --- | --- | --- |
| 12 nodes of 4 cores, 60,000 writes/s, Zipf | 15.4 s | 580,000 writes/s | 0 |
| The same, uniform | 17.8 s | 500,000 writes/s | 0 |
| 3 nodes of 1 core, 6,000 writes/s on one row | 21.9 s | 160,000 writes/s | 0 |
| [300 nodes of 1 core](#large-clusters), 60,000 writes/s, Zipf | 76 s on the busiest node, 32 s on another, 22 s on the rest | 21,000 writes/s on the busiest | 0 |

The recovering node's CPU is the limit, so the 30 s hold for a backlog of about 15 million writes on a node of 4 cores and
4.5 million on a node of one, unless live traffic saturates that core. No write failed on 3 or 12 nodes.
During the catch-up, the p99 of writes in east rose from 100 to 157 ms (Zipf) and from 105 to 114 ms (uniform).

## Tenant isolation

A light tenant sends 1,000 mixed requests/s while a heavy one sends three times the cluster's capacity: three nodes with two
loops, reference WAN, clients in east (`make bench-fairness ARGUMENTS="--seconds 5"`), on an otherwise idle 32-core AMD EPYC virtual
machine. Each cell lists three runs at commit `f7a81d0`. Latencies are the light tenant's p99, in milliseconds. None of its
requests failed.

| Heavy tenant | Write, alone | Write, shared | Read, alone | Read, shared | Heavy tenant's share of capacity |
| --- | --- | --- | --- | --- | --- |
| Updates of one row | 62.7, 62.1, 62.9 | 64.5, 64.3, 64.0 | 0.69, 0.55, 0.93 | 1.9, 1.8, 1.6 | 45%, 36%, 39% |
| Uniform updates | 62.9, 62.2, 62.1 | 66.3, 64.8, 64.6 | 0.71, 0.51, 0.53 | 2.7, 2.0, 2.0 | 39%, 37%, 36% |
| Scans of 100 rows | 63.2, 62.5, 62.2 | 64.8, 64.6, 64.0 | 0.84, 0.60, 0.51 | 1.8, 1.7, 1.8 | 31%, 29%, 29% |
| CREATE, INSERT, TRUNCATE, DROP | 62.2, 62.1, 62.1 | 79.4, 75.3, 715 | 0.57, 0.56, 0.53 | 8.0, 7.8, 10.5 | 97%, 88%, 85% |

The target of at most 20% on p99 is met for writes beside updates and scans. It is missed beside schema statements, and for local
reads, whose p99 rises 2 to 4 times beside updates and scans. Beside 1 MB writes, only a build that paced harder was measured, and
it missed both bounds. [The journal](fair-scheduling.md) has those figures and the known causes.

One costly statement stalls its event loop for at most about 10 ms, unless it writes tens of thousands of rows or elements to one
partition: that took 46 to 170 ms (`make bench-costly-statements`, 8 cores; [all figures](costly-statements.md)).

## Packet loss

Three nodes with three loops and default options on the idle 32-core machine, 60,000 updates/s, and 0.5% of the IP packets
dropped each way on the reference WAN, with an MTU of 1,500 bytes. Three runs at commit `2adc9d2`, in milliseconds for
east / west / europe:

`LOOP_COUNT=3 bench/packet_loss/run.sh 0.5 -workload update -rate 60000 -warmup 4s -duration 8s -concurrency 4096`

| Run | p50 | p99 | p99.9 | Failed writes |
| --- | --- | --- | --- | --- |
| Median | 62.2 / 62.2 / 82.2 | 64.1 / 64.0 / 84.2 | 66.1 / 65.8 / 88.8 | 0 |
| Worst | 62.2 / 62.2 / 82.2 | 64.3 / 64.5 / 85.0 | 66.8 / 68.4 / 142 | 0 |

The p99 is at most 1.08 times the minimum; the target is 1.5. [The journal](packet-loss.md) has the design.

On three [separate machines](#on-separate-machines) with the same load and loss, three runs of 15 s at commit `c456f1c` had a
median p99 of 80 / 79 / 100 ms (worst 86 / 88 / 101), and no failed write. That is 1.34 (1.47) times the nominal minimum. The
p99 of the measured round trip was 73 / 74 / 93 ms. The tunnel's MTU was 60,000 bytes, but datagrams stay below 1,400.

## Rebuild

`make bench-rebuild ARGUMENTS='--steady-seconds 4 ...'` erases europe's node three times while the other two take 5,000 writes/s (50
with `--large`). The three nodes have 8 cores each of one idle 32-core AMD EPYC virtual machine, and share its disk, which
writes 1.4 GB/s. Rates count values, and include the node's start. No write failed. The target is 300 MB/s, or the limit of
the disk or network.

| Arguments | Data | MB/s | Peak memory | Write p99 in west, median second: before, during |
| --- | --- | --- | --- | --- |
| None | 4 GB of 400-byte records | 975, 582, 622 | 430 of 2,048 MiB | 4 to 11 ms, 22 to 93 ms |
| `--large --megabytes 3000` | 3 GB of 1 MB records | 1,065, 553, 564 | 601 of 2,048 MiB | 17 to 29 ms, 25 to 38 ms |
| `--megabytes 3000 --shards 3 --wan reference --memory-mib 8192` | 3 GB in three replicas, as on a node of 300 | 281, 288, 280 | 285 of 8,192 MiB | 63 to 64 ms, 68 to 75 ms |

A rebuild has no rate limit, so it slows every log that shares its disk.

Between separate machines, TCP is the limit. These are three virtual machines of 8 cores on the reference WAN, with TLS, a
memory limit of 4,096 MiB, and 4 GB in three replicas (`bench/write_configs.py`, `loadgen -shards 3`). Europe is rebuilt.

| Maximum of `net.ipv4.tcp_wmem` | One plain TCP connection from east, from west | Rebuild over three connections, MB/s |
| --- | --- | --- |
| 4 MiB, the default | 31 and 19 MB/s | 78, 85 |
| 32 MiB | 83 and 50 MB/s | 127, 183, 121 |

In two rebuilds of 1 GB with the default, the p99 of 5,000 writes/s in east rose from 66 ms to 70 and 71 ms.
[The journal](snapshot-speed.md) has the design and what each change gained.

## Growing and shrinking

From 9 to 18 nodes and back (`make bench-growth`), the target is no failed request and at most 10% on write p99. **It is met in
the single run on an idle machine, and missed in the four runs on machines without cores to spare.** The table has east's write p99 of
each whole stage in ms, with the reference WAN, whose minimum is 60 ms. The 8-core runs performed the benchmark's steps with `--loops 1`.

| Machine | Requests/s | Before | Growing | 18 nodes | Shrinking | After | Failed requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 idle cores, which waited 31 s for the host in 4,733 s of CPU time; commit `ce2c314` | 20,000 | 66.3 | 65.8 | 64.3 | 65.8 | 63.4 | 0 |
| 8 cores for all nodes, 53 to 69% busy | 6,000 | 67.1 | 79.1 | 68.6 | 74.5 | 71.4 | 0 |
| Another, 48 to 74% busy | 6,000 | 66.6 | 85.2 | 77.6 | 77.1 | 65.5 | 0 |
| Another, 67 to 79% busy | 6,000 | 82.7 | 94.7 | 86.0 | 90.1 | 74.5 | 0 |
| 32 cores, whose host withheld a third of the CPU time that they asked for | 20,000 | 75.5 | 120.1 | 147.5 | 1,393 | No figure | 1,272 |

In the idle run, growing took 105 s and shrinking 125 s. Single seconds exceed the 10%: the worst had a p99 of 84.5 ms while growing
and 76.0 while shrinking, against 69.6 before. [The journal](rebalancing.md) has all regions and the profile.

## Large clusters

What 300 nodes do under faults and at their peak. [Benchmarks](../bench/README.md#runs-on-many-machines) has the commands, and
[capacity](../docs/capacity.md) the idle cost and the sizing.

The nodes were AMD EPYC virtual machines of one core and 4 GiB, 100 per region, on the reference WAN with TLS and
authentication. They ran commit `5431502` at default settings, except `quotas.max_prepared_mib = 128`. 24 machines of four cores
ran the clients. Traffic passed through a tunnel on each machine's own core, and the processors differed by up to a factor of two. At
66,000 writes/s the median machine was 55% busy, of which the node took 14 points; the hypervisor withheld up to 23%. So the
latencies are mostly queueing for that core. Everything on 300 nodes is from one run.

### Faults under load

4,008 tenants with 100 records each took 30,000 updates/s in east, as many in west and 6,000 in europe, plus an eighth as many reads, for
21 minutes (`loadgen -tenants 167 -records 16700 -rate 3750 -connections 1` on each client in east and west). Tenants and keys follow Zipf 0.99.
All clients have the same hottest key, so the busiest node had 4.4 times the mean load. The clients never retry.

**No answer was wrong, every record was read back, and `verify` agreed** (67 s). In east and west, 19,533 of 76 million writes failed.

| Interval | Seconds | Write p99 in ms, east / west / europe | Worst second, east / west | Failed writes | All nodes current after |
| --- | --- | --- | --- | --- | --- |
| Steady; 60 nodes run release 0.2 | 60 | 137 / 140 / 187 | 246 / 188 | 0 | |
| 30 of those are upgraded | 81 | 150 / 200 / 209 | 746 / 543 | 161 | |
| They are rolled back | 81 | 232 / 278 / 377 | failed / failed | 6,035 | |
| All 60 are upgraded | 93 | 250 / 280 / 752 | failed / failed | 7,664 | |
| 504 tenants create 25 tables each | 30 | 281 / 173 / 185 | 573 / 384 | 0 | |
| Ten nodes lose power; no two share a shard | 30 | 181 / 228 / 228 | failed / 576 | 1,437 | |
| They restart | 30 | 304 / 169 / 169 | 2,335 / 1,004 | 431 | 8 s |
| A machine is destroyed with its disk | 67 | 132 / 150 / 125 | 258 / 274 | 5,186 | |
| Its replacement rebuilds | 21 | 128 / 135 / 121 | 133 / 148 | 0 | 5 s |
| Europe is cut off | 601 | 114 / 110 / refused | 512 / 148 | 0 outside europe | |
| The partition heals | 100 | 317 / 310 / failed | 703 / 1,417 | 3 outside europe | **76 s** |
| Whole run | 1,270 | 172 / 164 / - | | | |

"Failed" means that more than 1% of the writes failed. The median write took 70 ms in east and west. Restarts followed each other at
one or two seconds, without waiting for `--can-stop`. Onboarding took 26 s; no `CREATE` failed, and the clients' p99 for it was 647 ms
(worst 1,006).

**The limit of 30 s for convergence is missed on two nodes.** 298 were current 22 s after the heal, one in west after 32 s, and
the busiest of europe after 76 s. It had about 1.6 million writes to import, on a core that live traffic already saturated.

![Write p99 and rate in each second](images/large-cluster.png)

The spike at 1,300 s is one more restart, after the intervals of the table. The one near 880 s is unexplained.

### Peak

4,008 tenants, 15 s per step. The target is 600,000 writes/s.

| Keys | Offered writes/s | Successful | Failed | p99 of the worst region |
| --- | --- | --- | --- | --- |
| Uniform | 600,000 | 600,000 | 0.001% | 495 ms |
| Uniform | 1,200,000 | 1,197,000 | 0.2% | 903 ms |
| Uniform | 1,800,000 | 182,000 | 90% | |
| Zipf | 600,000 | 594,000 | 0.9% | |
| Zipf | 1,400,000 | 1,368,000 | 2.3% | |
| Zipf | Closed loop, three times | 1,828,000, 1,820,000, 1,405,000 | 3.5 to 6.6% | |

**Stay below the rate that saturates all nodes at once.** Overloaded time servers and relays let the [clock's](../docs/clock.md)
leases expire, and then most nodes refuse writes. At 1,800,000 uniform writes/s that happened to up to 95% of the nodes, and closed loops of
2,048 writes per node then made only 440,000 to 550,000 writes/s. The sudden start of the first Zipf step, on an idle cluster, did the same to
half the nodes for about five seconds. No answer was wrong, and the cluster recovered when the load ended.

### Scaling

Closed loops of Zipf updates on the same machines, with 4,000 tenants and 2,048 writes in flight per node (4,096 on three nodes). The
small sizes are three clusters each. **The target of 80% of linear is missed.**

| Nodes | Writes/s, median (range) | Of linear, from the previous size | Peers per node | Packets sent per node and second | Core spent in the node |
| --- | --- | --- | --- | --- | --- |
| 3 | 65,500 (53,200 to 76,100) | | 2 | 420 | 59% |
| 30 | 305,000 (290,000 to 314,000) | 47% | 20 | 2,400 | 32% |
| 300 | 1,820,000 (1,405,000 to 1,828,000) | 60% | up to 6, and 100 for the catalog | 2,200 | 23% |

The last two columns are from uniform updates for 3 and 30 nodes. A node sends one packet per connection and loop iteration, so more connections
mean smaller batches, and here a packet costs an estimated 100 µs in the tunnel. At 300 nodes, 256 shards also put 17% more than the mean load on some
nodes, and the hottest key saturates its three replicas first. The figures do not show how nodes scale on a network without a tunnel.
