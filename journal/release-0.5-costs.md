# What the fixes of release 0.5 cost

`249caa4` (0.4) and `ca43042` ran alternately, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores.
`ca43042` precedes the last fixes, among them those of K14 and K180. The fixes were not timed one by one.

```sh
make bench-cost ARGUMENTS="--rates 3600 --repeats 1 --duration 10 --records 20000"
make bench-conditional ARGUMENTS="--systems tidemark --repeats 1 --duration 5"
make bench-compare ARGUMENTS="--systems tidemark --workloads update --repeats 1 --warmup 3 --duration 7 --records 100000"
```

| East, in ms unless stated | 0.4 | 0.5 |
| --- | --- | --- |
| Write p50 | 61.2, 61.7, 61.3 | 130.6, 130.6, 130.6 |
| Write p99 | 105.0, 65.8, 62.3 | 130.8, 132.1, 130.8 |
| Read p99 | 0.7, 1.8, 0.7 | 63.6, 61.3, 64.1 |
| CPU µs per request | 466, 625, 545 | 460, 514, 438 |
| Uncontended conditional write, p50 | 124, 127, 126 | 304, 304, 304 |
| Contended counter, applied per second | 4.2, 4.0, 4.2 | 3.2, 3.4, 3.4 |
| Contended set additions per second | 197.0, 193.6, 195.4 | 116.8, 116.8, 116.8 |
| Updates per second | 435,272, 319,812, 404,999 | 80,911, 81,178, 81,181 |
| Updates per CPU second | 40,571, 33,805, 39,954 | 12,478, 12,578, 12,314 |

The write latency is the version lead of [K1](bug-K1-short-delay-undoes-delete.md) plus the clock's uncertainty. The throughput is
that of 4,096 requests that each wait 50 ms, so the nodes were not saturated, and the last row does not compare peaks.

**The read p99 was not expected, and is not traced.** Probably a read of a hot key waits for a committed write whose version the
cluster time has not passed yet.
