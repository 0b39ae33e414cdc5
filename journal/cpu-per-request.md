# CPU per request at high load

**Release 0.5 leaves out the paced polling and the gathered varints of this entry.** The results include them.

Parallel writes and read leases had cost a quarter of release 0.3's writes per CPU second. Nine nodes at 120,000 requests/s
should also need half of 0.3's CPU time, and needed more.

Saturated figures are thousands of requests per server CPU second, of three nodes with two loops that share 8 cores with
`loadgen -records 100000 -warmup 1500ms -duration 3s`. All machines were virtual. On the loaded one, the same binary made
between 64 and 110 thousand reads, so differences below 10% mean little unless a profile or microbenchmark confirms them.

## Profiles

| Share of the samples | Saturated updates, 0.3 | The same, before | 40,000 mixed requests/s over the WAN, before |
| --- | --- | --- | --- |
| Kernel | 32% | 25% | 46% |
| Log writer | 13% | 11% | 14% |
| `send` | 6% | 6% | 15% |
| Applying to the store | 20% | 17% | 6% |
| Decoding and running the statement | 14% | 12% | 12% |

No function of the product had more than 3.2%. The hottest instructions are first loads of an object: a replica's state, a
request at its completion, a write buffer. A loop owns 128 replicas and rarely handles two messages for one in a row. A write
visits replica state about twelve times on the three nodes, two more than in 0.3 because of the confirmations, and the state
has grown.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| Together: varints gathered before one append, `VectorQueue` for a replica's deques, a one-word `Lifetime` token, no review of the phase after a write | Updates 20.0, 19.8 to 23.4, 26.8 (0.3: 28.6, 27.3; idle 8 cores). Not timed apart; the profile had 2.8% for varints and 1.8% for the phase | Yes |
| The record codec copies versions field by field, and inlines its helpers | A microbenchmark reads 12 cells in 153 instead of 329 ns, and merges an update in 386 instead of 599. The compiler had copied freshly stored fields with 16-byte loads, which defeats store forwarding | Yes |
| Prefetching a cached row | The store's share of a read fell from 0.69 to 0.53 of the statement's. Not visible in throughput | Yes |
| Prefetching the counter in `DeletedRanges` | Its load had 1.3% of the samples. Not timed | Yes |
| Paced polling | See below | Yes |
| An inbox that prefetches the replicas of eight messages before handling them | Updates 35.0 to 36.3, as means of six runs that overlap. The prefetches themselves took 3.3% | No: 200 lines that list other classes' members |
| Link-time optimization | Updates 17.5 and 24.3 against 20.0 and 19.8; reads 40.7 and 38.7 against 56.5 and 54.5, unexplained. The link fails with mold, and takes 220 CPU seconds with ld.bfd | No |
| `-fno-tree-vectorize` for the new codec | 148 and 400 ns | No |
| Paced polling without a WAN | Updates 37.2 unpaced; 33.5, 37.5 and 34.6 at 250, 500 and 1,000 µs | No |

## Paced polling

Below saturation, most events get their own wake-up, `send` and cold caches. `PollPacer` lets a busy loop poll on a grid
instead. Nine nodes with two loops, the reference WAN, the emulator and the client shared 32 idle cores, unpinned, at 120,000 mixed
requests/s, for 3 s after 3 s of warm-up:

| Variant | CPU µs per request | East's write p50, ms | Write p99 of east or west, the worse | Read p50 |
| --- | --- | --- | --- | --- |
| Release 0.3 | 90, 90, 95 | 63.2 | 73, 73, 85 | 0.5 |
| Unpaced | 108, 108, 115 | 62.7 | 84, 103, 132 | 0.7 |
| 500 µs | 94, 99, 98 | 63.1 | 93, 99, 114 | 0.9 |
| 500 µs, and tasks from other threads wait too | 87, 86, 86 | 63.5 | 97, 107, 208 | 1.2 |
| **1 ms** | 82, 83, 86 | 63.7 | 68, 72, 71 | 1.2 |

The tail improves, probably because fewer threads compete for the cores. Pacing by event rate alone would throttle a client
that sends one request at a time, so only messages from other regions count.

**Half of 0.3's cost, and a p99 of 66 ms, are missed.** A longer interval would exceed the latency target by its median: a write
passes three polls. A loop has six peers in other regions, and each link carries only about three messages per millisecond, so
sends remain barely batched.

## Result

**Every workload still costs more than on 0.3.** These are requests per server CPU second at `98759ff`, as the median (worst) of three
rounds on 32 cores. Four clusters ran at once, and the host was contended in the third round. Cassandra's short warm-up inflates
the last column.

```sh
make bench-compare ARGUMENTS="--repeats 1 --cores-per-node 2 --memory-mib 4096 --records 100000 --concurrency 2048 --warmup 3 --cassandra-warmup 25 --duration 5 --baseline-binary build/releases/0.3/tidemark --systems tidemark cassandra-group --workloads LIST"
```

| Workload | 0.4 | 0.3 | Cassandra 5, group commit | 0.4 / 0.3 | 0.4 / Cassandra |
| --- | --- | --- | --- | --- | --- |
| Update, Zipf | 38,785 (32,680) | 49,475 (38,299) | 1,937 (1,502) | 0.78 | 20.0 |
| Update, uniform | 41,092 (25,162) | 50,875 (35,547) | 2,408 (2,185) | 0.81 | 17.1 |
| Append | 27,154 (19,744) | 30,713 (27,862) | 1,071 (1,056) | 0.88 | 25.4 |
| Point read | 90,713 (69,307) | 119,284 (102,015) | 7,043 (6,224) | 0.76 | 12.9 |
| Hottest key | 132,710 (94,315) | 143,221 (120,859) | 9,533 (8,153) | 0.93 | 13.9 |
| Range | 23,697 (16,013) | 30,305 (26,082) | 2,663 (2,659) | 0.78 | 8.9 |
| Scan | 3,594 (3,387) | 4,350 (3,945) | 603 (476) | 0.83 | 6.0 |
| Unprepared update | 26,274 (22,742) | 30,672 (25,570) | 1,716 (1,450) | 0.86 | 15.3 |
| Batch | 4,090 (2,625) | 4,310 (3,432) | 1,220 (934) | 0.95 | 3.4 |

With pinned nodes, `make bench-cost` at 120,000 requests/s gave 78 (80) µs against 91 (93), and east's write p99 was 66.0 (68.9) ms.

## What remains

- Cache misses on replica state. Keeping each stream's hot fields in one struct, or one stream per pair of loops instead of per
  shard, would remove most of them and most acknowledgements and confirmations.
- Half of the requests move to another loop and back, since drivers do not know which loop owns a key.
- Profile-guided optimization is untried. It would double the build.
