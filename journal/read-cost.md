# CPU per read

## Problem

A saturated point read should cost half of release 0.5's CPU time, and a range read or scan two thirds.

## Roofline

| Cached point read of 400 bytes | Roofline, µs | Share before |
| --- | --- | --- |
| Socket, with a few dozen requests per call | 0.6 | 8% |
| Session, statement and encoding | 1.1 | about 50% |
| Coordinator, replica and the move between loops | | about 22% |
| Row: a hash, two cache misses and two passes over the cells | 1.3 | about 16% |
| Total | 3 | 12 µs |

The roofline is an estimate. The shares are read off a call graph of `perf`; the machine has no hardware counters. No function had over 3.5%, and the
first 90 together had about 75%. With one loop per node, where no read waits, a read still took 7.6 µs. So about a third of the cost was state that
grew cold during a wait, and the rest is the amount of code.

## Method

Three nodes with two loops, no WAN, and `loadgen -records 100000 -concurrency 2048 -connections 2 -warmup 1500ms -duration 3s`: new data for each run,
Zipf keys, every answer checked. The machine was shared, at a load of 40 to 300 on 32 cores, and consecutive runs of one binary differed by 25%.
So from the second row on, both builds ran **at the same time** on the same cores, and only the two figures of a pair are comparable.

## Changes

| Change | µs per request, before → after | Kept |
| --- | --- | --- |
| A read of the node's own replica is a call. It needs no message, table entry or timer unless it has to wait, and the replica decodes only the request's header. | Point read 12.2 → 9.8; with one loop 8.4 → 7.6. One consecutive pair each. | Yes |
| A connection's requests are a list instead of a tree, and each holds its own position | Point read 9.9 → 9.2, 10.3 → 9.0, 12.3 → 11.6 | Yes |
| A result and its page reserve their size, and a scan of a write buffer prefetches its first 24 rows. Not timed apart. | Range 33.5 → 31.5, 34.6 → 30.7, 54.1 → 48.0. Scan 222 → 241, 246 → 235, 317 → 300: no gain. | Yes |
| A hit in the row cache builds none of the five record sources | Point read 8.6 → 7.9, 10.8 → 10.5, 8.9 → 8.2, 8.3 → 8.1 | Yes |
| Admission counts a batch's separators with `memchr` | 1.6% of a batch's profile before. Not timed. | Yes |
| Running loops exchange their reads after every 8 requests, instead of once per iteration, so that few are cold | Point read 8.5 → 8.8, 11.4 → 10.2, 9.5 → 9.7, 9.9 → 9.2 | No |
| The executable's code on huge pages | Point read 11.8 → 13.4, 10.4 → 11.3, 13.9 → 10.1, consecutively | No |

The direct call is limited to user stores, because services read system stores from inside the replica.

## Not built

- **Reading another loop's row cache under a lock.** It would spare the wait of most reads. But the read floor, the replica's phase, future versions,
  revision floors and the atomicity of a mutation would all need to be thread-safe, and the simulation has no threads.
- **Link-time and profile-guided optimization.** A flat profile is what they help most. A build with the former was abandoned for lack of CPU time.
- **One allocation per request.** `malloc` and `free` together have under 3% of a read, and frames 1.5%.
- **A cache of plans for unprepared statements**, by their text without literals. Compiling has 16% of such an update.

## Writes

The CQL layer, coordination and the clock have about 21% of a saturated update, 10% of a batch, and 9% of the CPU time at 400 requests/s per node, where
system calls have 56%. No change of this layer can reach the targets for those.
