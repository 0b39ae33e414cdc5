# What the fixes of release 0.5 cost

`249caa4` (0.4) and `74b6efd` ran alternately, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores. Its host withheld
CPU time in the second and third runs: 174 and 152 s from 0.4, and 85 and 21 s from 0.5. Later fixes concern only imports, removals, recovery and `TRUNCATE`.
The fixes were not timed one by one.

```sh
make bench-cost ARGUMENTS="--rates 3600 --repeats 1 --duration 10 --records 20000"
make bench-conditional ARGUMENTS="--systems tidemark --repeats 1 --duration 5"
make bench-compare ARGUMENTS="--systems tidemark --workloads update --repeats 1 --warmup 3 --duration 7 --records 100000"
```

| East, in ms unless stated | 0.4 | 0.5 |
| --- | --- | --- |
| Write p50 | 61.1, 63.7, 65.0 | 130.3, 130.6, 130.3 |
| Write p99 | 61.8, 77.8, 83.2 | 130.6, 132.6, 130.6 |
| Read p99 | 0.6, 7.3, 10.4 | 64.6, 64.0, 63.1 |
| CPU µs per request | 441, 741, 791 | 321, 512, 379 |
| Uncontended conditional write, p50 | 124, 126, 125 | 302, 304, 304 |
| Contended counter, applied per second | 4.2, 4.2, 4.2 | 3.4, 3.4, 3.4 |
| Contended set additions per second | 200.6, 196.8, 196.8 | 116.8, 116.8, 116.8 |
| Updates per second | 532,326, 308,201, 360,566 | 81,322, 80,501, 80,648 |
| Updates per CPU second | 51,284, 35,081, 39,272 | 12,561, 14,361, 14,213 |

The write latency is the version lead of [K1](bugs/K1-short-delay-undoes-delete.md) plus the clock's uncertainty. The throughput is
that of 4,096 requests that each wait 50 ms, so the nodes were not saturated, and the last row does not compare peaks.

**The read p99 was not expected, and is not traced.** Probably a read of a hot key waits for a committed write whose version the
cluster time has not passed yet.
