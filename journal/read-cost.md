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
| Running loops exchange their reads after every 8 requests, instead of once per iteration, so that few are cold | Point read 8.5 → 8.8, 11.4 → 10.2, 9.5 → 9.7, 9.9 → 9.2. Six further pairs, with two and four loops, split 4 to 2. It needs both loops on a core at once, so an idle machine may differ. | No |
| A resumed read prefetches its execution, request and rows | Point read 10.2 → 11.0, 9.4 → 9.8, 12.1 → 12.4, 12.2 → 11.8, 11.8 → 12.2 | No |
| Link-time optimization of the 52 files of the read path | Point read 12.8 → 12.5, 15.2 → 16.9, 10.8 → 9.6. Range 70 → 72, 82 → 68, 73 → 67. | No |
| The same with a profile of these workloads (`-fprofile-use`) | Point read 12.8 → 10.9, 15.2 → 12.0, 10.8 → 8.6. Range 70 → 59, 82 → 60, 73 → 51. | No: the build would have to run a cluster, and compile twice |
| The executable's code on huge pages | Point read 11.8 → 13.4, 10.4 → 11.3, 13.9 → 10.1, consecutively | No |

The direct call is limited to user stores, because services read system stores from inside the replica.

## Result

**Every target is missed.** The changes only undo what release 0.6 had added to the path: in three concurrent runs before them, a point read cost 1.22, 1.01
and 1.32 times as much as on 0.5. These are the ratios of CPU time per request afterwards, from concurrent runs at a load of 100 to 150:

| Workload | 0.6 / 0.5, median (range) | Runs | Target |
| --- | --- | --- | --- |
| Point read | 0.97 (0.84 to 1.12) | 9 | 0.5 |
| Range | 1.00 (0.95 to 1.47) | 6 | 0.67 |
| Scan | 1.21 (1.03 to 1.59) | 3 | 0.67 |

In one profile of each, 0.6 scanned table files while 0.5 still had its rows in memory. Why 0.6 had flushed earlier was not traced.

With three shards (`-shards 3`), eight loops served 0.8 to 1.5 times as many reads as three, in six pairs. The nodes got only about two cores, so that says nothing
about the target of 2. The shard's loop does about a third of a read, which would permit about 2.7.

[The profile-guided build](profile-guided-build.md) and [the object cache](object-cache.md) followed. After them, the remainder is the coroutine frames and the
3.7 KB of a `SelectExecution`, which a point read mostly does not need.

## Not built

- **Reading another loop's row cache under a lock.** It would spare the wait of most reads. But the read floor, the replica's phase, future versions,
  revision floors and the atomicity of a mutation would all need to be thread-safe, and the simulation has no threads.
- **One allocation per request.** `malloc` and `free` together have under 3% of a read, and frames 1.5%.
- **A cache of plans for unprepared statements**, by their text without literals. Compiling has 16% of such an update.

## Writes

The CQL layer, coordination and the clock have about 21% of a saturated update, 10% of a batch, and 9% of the CPU time at 400 requests/s per node, where
system calls have 56%. No change of this layer can reach the targets for those.
