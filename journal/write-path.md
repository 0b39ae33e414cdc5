# A write's path through replication

**The targets are missed in builds without the profile**: 54,000 to 64,000 updates per CPU second against the baseline's 74,000, and a write p99 of 94 to
235 ms at 300,000 requests/s against 90. These changes and [the checksum's](vector-state.md) give 7 to 29% more updates per CPU second.

## Problem

Replication took 6.1 of a saturated update's 24.8 µs, and 3.1 of 12.6 in the baseline. Since then a write has gained a second visit to each peer for its
confirmation, the summary for [late writes](../docs/write-order.md#late-writes), the hold until its version has passed, and lease and overload bookkeeping.
The coordinator and its messages to its own loop took a quarter of the 6.1 µs, and the encoding of log records a tenth.

## Method

All builds are without the profile. The machine was an Intel Xeon at a load of 30 to 100, unless stated otherwise.

- **Pairs:** two [concurrent clusters](write-cost.md#method) of three one-loop nodes on the same cores, with 64 shards and 4,096 requests in flight.
- **Switches:** a temporary build [turned off one change at a time](object-cache.md#method). A figure is the median ratio of the loops' CPU time per update to that of the
  same round with all changes on. The small cluster is the one above with 8,192 requests (24 rounds), and the large one has four loops and 32,768 (63 rounds).
  The quartiles lie about 10% from each median, so a figure below 4% is noise.

## Changes

| Change | CPU time without it: small, large | Pairs | Kept |
| --- | --- | --- | --- |
| Log batches reuse their buffers, and prefetch ahead of the end | +3% | +4%, +7%, +4% with the next two rows | Yes |
| `CoarseClock` shares readings within an iteration; deferred steps share a task and need no lifetime guard | +5%, for the clock alone | | Yes |
| Checking and summarizing a mutation builds no cells | Not switched; the summary fell from 1.2 to 1.0% of the profile | | Yes |
| A write to the loop's own replica uses no message, hash node or timer | +13%, +11% | +6%, +9%, +7% with the next three rows | Yes |
| The ends of a replica's queues are prefetched before an arrival or a sync | +4%, +5% | | Yes |
| Eight appends, acknowledgements or confirmations are collected, and prefetched in three passes | +3%, -1% | | No |
| Held entries are applied in groups of 2 KB or 20 ms | +1%, 0% | | No |

The last two were also timed on an idle AMD EPYC with smaller caches: 62,100, 56,700, 56,500 and 56,900 updates per CPU second with them, and 56,500, 61,700,
53,500 and 63,900 without.

**Local writes.** Such a write waits in a queue of small elements. The origin receives it in a deferred group, and returns its index with the commit. Every other reply
is still a message, which converts it to an ordinary request, as does a wait of 200 ms. So hedges, refusals and timeouts have one implementation. No encoding has changed.

**Wrong guesses.** The largest apparent cache misses were [vector state transitions](vector-state.md). Collecting messages removed stalls from the profile, but gained
nothing measurable; its copies and passes probably cost as much.

## Result

Requests per CPU second, with these changes and the checksum's over the same commit without them:

| Workload | Intel, pairs | EPYC, alternating, full size |
| --- | --- | --- |
| Update | 1.29, 1.28, 1.26 | 1.21, 1.19, 1.07 |
| Append | 1.22, 1.17, 1.24 | |
| Read | 1.07, 1.11, 1.09 | |
| Nine nodes, 3,600 mixed requests/s | 1.04, 1.05, 1.05 | |
| Nine nodes, 300,000 mixed requests/s | | 1.13, 1.09, 1.02 |

That EPYC's host withheld a fifth of the CPU time, so its latencies say nothing. Neither do those of the overloaded cores at 3,600 requests/s: a p99 of 67 to 79 ms, against 70 to 77.
No answer was wrong. Saturated runs had a few failed requests with and without the changes; the recorded errors were conflicts of late writes.

**Costs.** A loop keeps up to two spare log buffers of at most 1 MiB each. The origin's latency samples may use a time that is up to 32 readings old.

## What stands in the way

Replication still has about 24% of a saturated node's time, and 16% on nine nodes at 300,000 requests/s, where no function of it exceeds 1%. So even its removal would
only just reach the baseline's rate.

| Option | Bound | Obstacle |
| --- | --- | --- |
| Summarizing recent writes only when a late write asks | Skipping the summaries altogether saved 4% and 5% | The mutations would have to be kept instead |
| Fewer confirmations, since later appends carry them | Sending one in eight cost 6% and 4% **more**; the cause was not sought | Reads of a hot key would wait longer |
| One message per batch between two loops | Not built. Sockets, frames and the event loop together have 7% | The transport routes by shard, and a sender does not know the peer's loop count |
| One log record per batch | Not built. Encoding the records has 2%, and a batch is already one write | Replay, catch-up and damage repair index single entries |
