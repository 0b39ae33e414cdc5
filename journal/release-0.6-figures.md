# The runs behind release 0.6's figures

[The summary](#the-manuals-former-summary) has the commands. Each cell lists the runs in their order. `TIDEMARK_BINARY` selected the release, except in the fault runs,
where each release used its own benchmark.

## Requests per CPU second

| Workload | 0.6 (`cd4cb466`) | 0.5 | Baseline | Cassandra, group commit |
| --- | --- | --- | --- | --- |
| Update | 51,167, 46,152, 44,494 | 47,287, 46,400, 46,789 | 68,198, 64,595, 91,934 | 2,535, 2,397, 2,007 |
| Point read | 162,589, 167,693, 152,906 | 112,952, 119,657, 108,296 | 97,268, 92,601, 106,790 | |
| Scan | 4,615, 5,038, 4,605 | 3,876, 5,192, 4,006 | | |
| Append | 27,761, 28,628, 32,956 | 32,366, 27,981, 31,865 | | |
| Batch | 4,419, 4,548, 5,036 | 1,532, 2,087, 1,541 | | |
| 1 MB write (`--concurrency 64 --warmup 1 --duration 3`) | 167, 163, 180 | 161, 119, 147 | | |

**An unexplained loss.** Shortly before, on another machine of the same kind, [the optimized build](profile-guided-build.md#result) had made 53,000 to 68,000 updates,
and the plain one 48,000 to 52,000. Release 0.5 did not run beside them. The cause may be the machine, the changes between the two commits, or a training that shared
its machine with a compilation. The next step is to bisect on one machine, with 0.5 as the reference.
The released code with its committed profile then made 54,145, 51,289 and 59,123 updates, and 173,816, 178,132 and 190,785 point reads, on a third machine and again without 0.5.

**Saturation.** One run each of the plain build made 133,600 updates/s with 4,096 in flight, 267,500 with 16,384, and 249,200 with 32,768. So the default became 8,192
per core of a node. Cassandra made 15,100 updates/s with 16,384 in flight, 2,654 per CPU second, and 11,700 to 14,600 with 2,048.

## 3,600 requests/s

| | 0.6 (`cd4cb466`) | 0.5 | Baseline |
| --- | --- | --- | --- |
| CPU per request, µs | 413, 384, 367 | 405, 435, 388 | 648, 617, 652 |
| Disk bytes per write | 12,737, 10,871, 12,621 | 10,955, 13,540, 10,936 | 23,232, 23,362, 23,053 |
| East's write p99, ms | 63.7, 61.8, 61.8 | 130.6, 130.6, 130.6 | 63.0, 62.7, 64.8 |

## Faults

East's write p99 in the first second, and in the worst later one. The host withheld CPU time in Cassandra's second run and 0.5's third.

| Fault | 0.6 (`885b4bf` and the object cache) | 0.5 | Cassandra, batch commit |
| --- | --- | --- | --- |
| Before the first | 63, 63, 64 | 131, 131, 143 | 66, 681, 66 |
| Slow disk | 83, 83, 84; 82, 82, 81 | 131, 131, 139; 131, 131, 150 | 128, 489, 121; 85, 342, 123 |
| The same in west | 227, 177, 187; 187, 186, 227 | 146, 146, 162; 142, 143, 163 | 144, 833, 147; 145, 330, 146 |
| CPU starvation | 292, 378, 377; 390, 387, 390 | | |
| Jitter | 145, 146, 143; 146, 147, 147 | | |
| WAN links cut | 318, 323, 322; 62, 62, 62 | 312, 323, 334; 131, 131, 139 | 269, 664, 266; 266, 706, 272 |
| Pause | 283, 282, 284; 283, 282, 283 | 433, 535, 474; 332, 332, 339 | 310, 368, 286; 1,434, 1,939, 1,667 |
| Kill | 132, 110, 127; 82, 83, 83 | 459, 410, 536; 131, 131, 131 | 284, 754, 285; 547, 1,091, 546 |

West's writes beside a slow disk in east are slower than on 0.5. The cause was not traced.

## The manual's former summary

Each figure is the median (worst) of the runs above, in ms for east / west / europe.

### Latency beside a slow or failed node

Nine nodes at 3,600 requests/s, through gocql with the [recommended settings](../docs/drivers.md) and `LOCAL_QUORUM` reads. One node in east has the fault, and clients keep
using it. Commit `885b4bf` with the object cache, without the [profile](../docs/development.md#the-optimized-build):

```sh
make bench-faults ARGUMENTS="--speculation-ms 200 --repeats 1 --fault-seconds 3 --warmup 2 --cassandra-warmup 30 --faults slow-disk cpu jitter wan-cut pause kill"
```

Cells are the median of each run's p99 in its worst second. No request failed, and Tidemark returned no stale read.

| Fault | Writes, first second | Later | East's reads, first second |
| --- | --- | --- | --- |
| None | 62 / 62 / 82 | | 1.0 |
| Slow disk | 83 / **187** / 146 | 82 / **187** / 142 | 1.3 |
| CPU starvation | 377 / **189** / 145 | 390 / **188** / 143 | 181 |
| Jitter | 145 / 143 / 145 | 147 / 143 / 142 | 122 |
| WAN links cut | **322** / 145 / 145 | 62 / 62 / 82 | 174 |
| Pause | 283 / 145 / 145 | 283 / 142 / 142 | 282 |
| Kill | **127** / 145 / 144 | 83 / 142 / 142 | 82 |

The target is 10% above the new minimum, plus the driver's speculation delay for a paused coordinator. A starved or jittery coordinator has none in its own
region. The worst runs had 227 and 235 in west for a slow disk and starvation, and 132 in east after a kill. Release 0.5 had 146 in west for a slow disk.

| East's writes: first second, later | 0.6 | 0.5 | Cassandra |
| --- | --- | --- | --- |
| No fault | 62 | 131 | 67 |
| Slow disk | 83, 82 | 131, 131 | 128, 123 |
| WAN links cut | 322, 62 | 323, 131 | 269, 272 |
| Pause | 283, 283 | 474, 332 | 310, 1,667 |
| Kill | 127, 83 | 459, 131 | 285, 547 |

The host withheld CPU time during one run of Cassandra and one of 0.5, which raises their medians to the worse of their other two runs.

### Requests per CPU second

Three saturated nodes of two cores each, without WAN delay, on Zipf keys. CPU time covers all replicas. Commit `cd4cb466`, after `make profile`:

```sh
make bench-compare ARGUMENTS="--systems tidemark --repeats 1 --workloads update,read,scan append batch --cores-per-node 2 --memory-mib 4096 --records 100000 --warmup 2 --duration 6"
```

| Workload | 0.6 | 0.5 | Ratio | Target | Baseline | Cassandra |
| --- | --- | --- | --- | --- | --- | --- |
| Update | 46,200 (44,500) | 46,800 (46,400) | **0.99** | 2 | 68,200 (64,600) | 2,400 (2,010) |
| Point read | 162,600 (152,900) | 113,000 (108,300) | **1.44** | 2 | 97,300 (92,600) | |
| Scan of 100 rows | 4,620 (4,610) | 4,010 (3,880) | **1.15**, within the noise | 1.5 | | |
| Append | 28,600 (27,800) | 31,900 (28,000) | **0.90**, within the noise | 1.5 | | |
| Batch of 10 rows | 4,550 (4,420) | 1,540 (1,530) | Not comparable | 1.5 | | |
| Write of 1 MB | 167 (163) | 147 (119) | **1.14** | 1.5 | | |

- The released profile and code, on another such machine and without 0.5 beside them, made 54,100 (51,300) updates and 178,100 (173,800) point reads.
- Updates are **19 times** Cassandra's with group commit, and 17 times its best run. The target is 20.
- The baseline's updates cost a third less. It lacks the version lead, and the checks of the [order of writes](../docs/write-order.md).
- The batches overloaded 0.5, which failed 19,000 to 62,000 of them in each run. No other request failed.
- 16,384 requests were in flight, but 4,096 on the baseline, 2,048 on Cassandra, and 64 of 1 MB. Cassandra warmed up for 30 s.
- The runs are too short for much compaction, and one binary's runs can differ by 25%. [The journal](write-cost.md#what-remains) lists the remaining costs.
