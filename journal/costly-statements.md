# Costly statements: a work limit on the loop, and a worker thread past it

## Problem

The [audit](audit.md) found that one result row could occupy an event loop for 0.26 s, and estimated 1 s for a batch at the
limit. Every tenant with a connection or a shard on that loop waits meanwhile. `make bench-costly-statements` showed that these
were two cases of a kind: decimal exponents, long literals, JSON and key combinations did the same.

## Options

Only the last was built.

| Option | Problem |
| --- | --- |
| Refuse past a work limit | A limit of 1 ms refuses statements that 0.2 and Cassandra execute, and makes stored rows unreadable. A limit that admits them leaves stalls of 100 ms. |
| Yield inside expressions | The parser, the planner, the evaluator and the mutation builder would all become state machines, and one GMP call or sort still cannot yield. |
| Evaluate everything on a worker | Two thread wake-ups of about 30 µs for an evaluation of 0.4 µs. |
| Estimate the cost from the plan | It depends on values: `d % 7` takes under 1 µs, or 0.3 ms if the five bytes of `d` are `1e99999`. |
| **Count work before doing it; past a limit, start again on a worker** | Chosen. Evaluation has no side effect, so at most the limit, and a page's reads, are wasted. |

Work is counted in bytes, not time, so that tests are deterministic and a preempted thread changes nothing. A value that is only
copied counts a 32nd. A decimal counts its exponent, and JSON the fields of the user type that `{}` expands to. Text above 16 KiB is
parsed and planned on the worker from the start. A tenant has one computation per loop at a time, of two threads.

A write takes its version after the worker has finished, because replicas refuse an old one. Review pointed out that a write which
had waited behind other computations could then overwrite its client's next write. It is now refused after a wait of 1 s.

## Result

The longest round trip of a heartbeat, in milliseconds, in three runs on an 8-core virtual machine with one loop per node:

| Statement | 0.2 | Now |
| --- | --- | --- |
| 200 products of 70,000 digits | 168, 159, 230 | 1.6, 2.0, 2.1 |
| 1,000 remainders of `1e99999` | 341, 336, 299 | 2.2, 2.4, 1.8 |
| Batch of 2 million prepared terms | 599, 635, 578 | 6.3, 0.8, 0.7 |
| JSON of a set of 250,000 elements | 41, 43, 43 | 8.5, 8.7, 8.5 |
| Write to 4,096 partitions | 8.8, 10.6, 6.9 | 8.8, 8.3, 8.6 |
| Literal of that set | 176, 200, 189 | 56, 75, 46 |
| Batch of 65,535 texts for one partition | 1,319, 373, 502 | 170, 131, 46 |

`query_engine_bench` shows no cost above the noise: 361 against 384 ns for the best prepared update, 995 against 1,029 for a read.

## Surprises

- After compilation had been sliced, the batch of texts still stalled the loop for 130 ms. About 80 of them were spent freeing 65,535
  syntax trees and plans, which now also happens on the worker.
- `{f: 1}` compiled to one expression per field of its type, up to 4,096. A 16 MiB statement could ask for tens of gigabytes.
  This one is refused, since no thread would help.
- The first version sent every read result above 256 KiB to the worker. A 1 MB blob is only copied, so that is now limited to
  tables with collections.

## What remains

One mutation is applied in one step, on each of its three replicas. With 65,535 rows or 250,000 elements, the profile shows about
40 ms in `apply_mutation` and below. Slicing it would let reads see part of a partition's batch, unless the shard paused its
reads and its stream meanwhile. The mutations of a write to 4,096 partitions are submitted in one step so that their version stays
recent. Requests and results are copied, compressed and encrypted on the loop, in time linear in their size.
