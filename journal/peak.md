# Latency near the peak

## Problem

Three nodes of 8 cores made 1,036,000 writes/s in release 0.2, but p99 was 28 ms at 480,000 and 244 ms at 80% of the peak.
The target is 10 ms. The first suspect was the shared disk.

## Method

A temporary build kept a histogram of each stage and read its variants from the environment. It ran on an idle 32-core AMD
EPYC virtual machine: 8 cores for each node and for the client, Zipf updates of 300,000 records, 5 s for each rate. It already
had [the memory plan and the strict write-back](overload.md) and [prefetching](row-store-speed.md). With those, p99 at 800,000
was 17 to 29 ms before any change below. Which of them removed the rest of the 244 ms was not measured.

Stages of one node at 800,000 writes/s, p50 / p99 in milliseconds, in the median of three runs:

| Stage | Before | Lag limit of 2 ms | Also 6 loops, polling, 3 connections (one run) |
| --- | --- | --- | --- |
| Lateness of the client's sends, p99 | 5.1 | 4.9 | 0.9 |
| Tenant queue | 0 / 8.9 | 0 / 0.8 | 0 / 0 |
| Own log, from append to durable | 0.9 / 3.8 | 1.1 / 3.8 | 0.9 / 2.2 |
| From sending to the first acknowledgement | 1.6 / 5.3 | 1.6 / 4.5 | 1.1 / 2.2 |
| One synchronous write | 0.4 / 1.6 | 0.5 / 1.6 | 0.6 / 0.9 |
| One loop iteration | 0 / 0.8 | 0 / 0.8 | 0 / 0.2 |
| As the client saw it | 5.4 / 23.6 | 4.9 / 15.3 | 2.6 / 6.4 |

No follower dropped an entry in the sampled intervals, and no write was paced.

## Causes

1. **The tenant scheduler.** Rounds paused whenever any loop was 200 µs behind. Of eight busy loops one nearly always is, so a
   tenant with a queue got 64 requests per 5 ms on each loop. That limit is now kept for a tenant that dominates another.
2. **The client.** `-connections 8` makes 24 pacing threads on 8 cores, which sent 1% of the requests 5 ms late.
3. **More threads than cores.** Eight loops leave no core for the log writer and the store's writers.

| Variant | Runs | Peak, thousands | p99 at 480,000 | p99 at 800,000 |
| --- | --- | --- | --- | --- |
| Before: 8 loops, 8 connections | 3 | 955, 1,011, 1,033 | 8.7 to 12.6 | 17.5 to 29.1 |
| **Lag limit of 2 ms** | 3 | 1,245, 1,267, 1,305 | 8.5 to 10.9 | 14.3 to 20.7 |
| Quantum of 256 instead | 1 | 1,227 | 10.6 | 19.4 |
| No rounds at all | 1 | 1,328 | 9.1 | 16.4 |

The following all have the lag limit of 2 ms.

| Variant | Runs | Peak, thousands | p99 at 480,000 | p99 at 800,000 |
| --- | --- | --- | --- | --- |
| Outputs flushed every 200 µs within an iteration | 2 | 1,196, 1,338 | 8.5, 9.8 | 19.5, 27.9 |
| 16 allocator arenas | 1 | 1,275 | 11.1 | 16.3 |
| No huge pages | 1 | 1,197 | 11.6 | 18.0 |
| 2 connections, so two loops parse everything | 1 | 1,044 | 5.8 | 15.7 |
| 4 connections, 16 arenas, flushes every 500 µs | 1 | 1,331 | 6.7 | 9.7 |
| 7 loops, 7 connections | 1 | 1,256 | 7.9 | 11.4 |
| 6 loops, 6 connections | 1 | 1,221 | 6.4 | 11.3 |
| **6 loops, 3 connections, `busy_poll_micros = 300`** | 1 | 1,209 | 5.0 | 6.4 |

## Wrong guesses

- **The disk.** A synchronous write takes 0.5 ms, and a new segment is too rare for p99.
- **Long iterations forming convoys.** They show on nodes of two cores, but flushing outputs early gained nothing there or here.
- **Compaction taking the loops' cores.** On two cores at 70,000 uniform updates/s, east's p99 in three alternating runs was 5.6
  to 9.9 ms as it is, 7.3 to 12.9 with the background threads at nice 10, and 7.2 to 11.1 with `SCHED_IDLE`.
- **Separate machines would show it.** Their tunnels saturated at 480,000 writes/s.

## What remains

800,000 is two thirds of the new peak; 80% of it was not reached in these runs. The peak is measured with batches that take
12 ms, and a write passes about seven loop iterations and two syncs, whose length grows as the loops fill up. Five seconds at
each rate also include few flushes.
