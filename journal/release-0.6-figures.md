# The runs behind release 0.6's figures

[Performance](../docs/performance.md) has the commands. Each cell lists the runs in their order. `TIDEMARK_BINARY` selected the release, except in the fault runs,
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
