# The cost of a write above replication

**Both targets are missed.** Three saturated nodes should make as many updates per CPU second as the baseline. These changes alone took them from 28,900 to 42,800; with those
below CQL, they make 83 to 93% of the baseline's. East's write p99 at 300,000 requests/s should be below 90 ms, and is 84 to 170.

## Problem

Three nodes with four loops, `loadgen -workload update -concurrency 32768 -connections 8`. One run each on a busy Xeon of 32 virtual cores, in µs per update on all replicas.
A sample counts for its innermost frame in a module.

| Part | Baseline `2d59000` | Before, `58b5a868` with the profile |
| --- | --- | --- |
| `cql`, `coordination`, `clock`, `catalog` and `server` | 3.2 | 9.2 |
| `replication` | 3.1 | 6.1 |
| `storage` on the loops | 4.1 | 2.8 |
| `net` and the kernel on the loops | 1.2 | 4.1 |
| All threads | 12.6 | 24.8 |
| Updates/s, and their p50 in ms | 456,000, 67 | 213,000, 174 |

- **0.86 waits for a clock poll per write.** In a saturated closed loop, a write takes longer than the version lead. It then waited up to 200 ms for a poll, and looked for it
  every 50 ms. That made the p99. The loops stayed 80 to 98% busy, but woke twice as often per write as now, so their batches were smaller.
- **Cache misses.** A waiting write held about 5 KB in a dozen objects, six of them coroutine frames, and a loop had 2,700 such writes.

The ratio to the baseline was 1.5 with two loops and 2.6 with four, which is only partly explained. Four loops cost a fifth to a quarter more per update than two, before these changes
and after them. The likely cause is that three quarters of the writes then move to another loop instead of half. The figure of 1.5 also came from a baseline with a quarter
of the requests in flight, whose cost with two loops was not measured again.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| **Confirmation polls.** Each slow write permits one further poll of the nearest peer, 15 ms after the previous one. The answer then precedes the commit of later writes. | From 0.75 waits per write to under 0.001. Not timed apart from the next row. | Yes |
| **A prepared write keeps no execution.** Its first attempt runs on the stack, and the request keeps its body, plan and generated values. Any result but success restores the execution from them. `NodeDatabase` holds one object instead of two frames, a vector and two callbacks. | This part fell from 0.70 to 0.45 times replication and storage, in one pair | Yes |
| Successful writes are answered 16 at a time, after prefetching; smaller entries in the sequencer and the timestamp groups | 0.49 to 0.45, and 0.46 to 0.43 | Yes |
| Timestamp groups in a hash table instead of a tree, and prefetched | Their functions lost 1.2% of the samples. Not visible in the rate. | Yes |
| One reading of the clocks for all requests of one `read` | With the previous row 0.55 to 0.58, 0.59 to 0.54, 0.58 to 0.55. The samples moved to the next function, which then waited for the same stores to a new request. | No |
| Taking a later, fast write as the poll | Not built: under saturation no write is fast. | No |
| Polling every 15 ms all the time | Not built: a poll costs about 140 µs, which is 6% at a light load. | No |

Pairs ran at the same time on three shared cores, with one loop per node and 8,192 requests in flight.

**Wrong guess.** The first confirmation polls recorded a relay's lower bound, as regular polls do. A regular answer also corrects the bounds, and so exposes a stop of the hardware clock
that this comparison hides. They now record the upper bound. The test that raised this doubt also found [K1410](bugs/K1410-stop-of-one-round-trip-behind-slow-write.md), which is older.

## Result

`58b5a868` alternately with the first three rows alone, both without the profile, on an idle EPYC of 32 virtual cores. Every answer was checked, without a final read of all data.
At most one request per second failed in a saturated run, on either build.

| | Before | After |
| --- | --- | --- |
| Updates per CPU second, four loops | 28,000, 28,900, 32,300 | 43,000, 40,100, 42,800 |
| Their rate, in thousands per second | 354, 344, 385 | 546, 545, 555 |
| Their p99 in ms | 216, 435, 226 | 198, 146, 172 |
| Updates per CPU second, two loops and 16,384 in flight | 36,000, 35,800, 47,000 | 49,400, 53,500, 48,700 |
| Point reads per CPU second, in thousands | 116, 141, 146 | 133, 118, 135 |
| Nine nodes on the WAN at 3,600 requests/s: requests per CPU second | 2,430, 2,540, 2,340 | 2,050, 2,630, 2,400 |
| The same at 300,000: east's write p99 in ms | 98, 207, 159 | 111, 127, 121 |
| Its read p99 | 29, 116, 86 | 46, 59, 50 |

Reads and the light load differ by less than their runs do.

With all changes up to `11c569b7`, including those to replication and storage, without the profile, alternately on the Xeon at a load of 29 to 70:

| | Baseline | `58b5a868` | `11c569b7` |
| --- | --- | --- | --- |
| Updates per CPU second, four loops | 71,500, 75,300, 78,700 | 36,000, 36,400, 41,000 | 66,600, 62,500, 65,500 |
| Their p99 in ms | 90, 97, 77 | 223, 222, 227 | 95, 238, 157 |
| Failed requests in 4 s | 0, 0, 0 | 0, 1, 0 | 1, 6, 3 |
| Waits for a poll per write | | 0.82, 0.75, 0.64 | Under 0.001 |
| East's write p99 at 300,000 requests/s | 114, 91 | | 100, 84 |
| The same after 10 s of warm-up instead of 2 | | | 170, 84 |
| The same without huge pages | | | 92, 169 |
| Appends per CPU second, in pairs with one loop and a final read of all data | | 17,800, 27,400, 27,600 | 43,600, 42,400, 43,000 |
| Point reads per CPU second, likewise | | 113,000, 139,000 | 190,000, 170,000 |

The failures that were recorded, in earlier runs, were late writes that conflicted.

## What it costs

- While writes are slow, a node sends up to 67 more polls per second, and at most one per slow write. The first slow writes still wait for a regular poll.
- A prepared write that edits a list, reaches several partitions or has to wait is evaluated once more. Only requests up to 4 KiB try the short path.
- Saturated closed-loop runs get more `WriteTimeout`s of late conflicting writes: 9 to 115 per run in eight runs at `d3bccd52`, against 0 to 4 in seven runs before this speed work.
  A tester (a model) ran three nodes with one loop each on three or four cores of a busy machine. With uniform keys it saw none, and with `timely_age_ms = 200` two.
  The load generator held about 49,000 and 84,000 stamped requests for over 30 ms in two instrumented runs, and none against the earlier binary. Such a write of a hot key is refused without effect (ORDER.3).
  **Why the generator stalls more is not established**, nor which change causes it. No TCP window was full during the updates.

## What stands in the way

This part still takes 29% of a saturated node, against 26% in the baseline, and no function has over 1%. A write has seven allocations that outlive its sending: the request, its body,
its entries in the sequencer and the timestamp groups, the pending write, its copy for [K219](bugs/K219-slower-links-time-out-writes.md), and the move to another loop.
It reads a clock about ten times. Unprepared statements, batches and reads keep their coroutines.

At 300,000 requests/s, the read p99 is the write p99 minus about 70 ms, so the tail is a delay of the loops, and no property of writes. It needs no clock poll, and no loop is hot: on the
Xeon each was 47 to 64% busy, and waited for a core for about half as long. A quarter of the nodes' CPU time is the loops' time in the kernel. The EPYC's loops were 74% busy on average,
and **the cause of its tail is not established.** Turning off huge pages had no visible effect, although the first touch of one stalls a loop for up to 8 ms.
