# Where the milliseconds above the round trip go

## Problem

The targets leave 3 ms above a 60 ms round trip at p99, and 8 ms above 80 ms in the worst second of a failure. On a busy
machine, write p99 was 145 ms at 120,000 requests/s, and 450 ms in the first second after a node was cut off.

Unless stated otherwise, figures are single runs on an otherwise idle 32-vCPU KVM guest: nine nodes of two cores on one
virtual disk, 60,000 writes/s and as many reads, east region. The guest's host had other tenants. "Steal" is the CPU time
that it withheld, from `/proc/stat`. It varied from 0 to 6.6 cores and moved p99 more than any change did.

## Stages

A temporary build recorded each stage in a shared histogram. Milliseconds, p50 / p99:

| Stage | 1,200 requests/s | 120,000, two loops | 120,000, one loop | 120,000, three nodes |
| --- | --- | --- | --- | --- |
| Steal, in cores | 0.02 | 2.98 | 0.17 | 0.01 |
| One synchronous write | 0.37 / 0.70 | 0.59 / 2.2 | 0.53 / 1.1 | 0.30 / 0.75 |
| Log append, with its wait for the previous group (twice per write) | 0.42 / 0.89 | 1.1 / 4.0 | 0.89 / 1.8 | 0.53 / 1.5 |
| Waking the loop after a sync (part of the append) | 0.01 / 0.10 | 0.05 / 0.79 | 0.04 / 0.18 | 0.04 / 0.31 |
| One loop iteration | 0.03 / 0.20 | 0.04 / 0.42 | 0.05 / 0.26 | 0.05 / 0.28 |
| Lateness of the WAN emulator (twice per write) | 0.05 / 0.19 | 0.09 / 2.2 | 0.07 / 1.2 | 0.05 / 0.18 |
| Client's latency above the round trip | 1.7 / 2.5 | 4.4 / 11.4 | 3.0 / 6.8 | 2.1 / 13 |

The disk alone, with synchronous 4 KiB writes back to back: 0.11 / 0.22 ms for one writer and 0.40 / 0.69 ms for nine,
who share 22,000 syncs/s. The nine nodes ask for 11,000 to 14,000.

## Wrong guesses

| Suspect | Measurement |
| --- | --- |
| The status tick | 0.3 ms, at most 1.3 ms, twice a second: 0.06% of a loop's time. |
| Commit wait | On disk, at most 99 of 500,000 writes waited while a node failed, for up to 0.5 ms. With a region lost, 2% waited up to 80 ms, inside the new round trip. |
| Zero filling | 0.94 / 2.5 ms against 0.59 / 2.1 ms, on 2% of syncs. |
| A new log segment | 3.6 ms with its control file, every 3 s: 0.1% of the time. It reached 21 ms during a catch-up. On tmpfs `fallocate` takes 20 to 40 ms, so tmpfs is no way to remove the disk from an experiment. |
| A 20 ms tail at low load, seen on separate machines | Not reproduced through the emulator (p99 + 2.5 ms), which hides TCP's congestion control. BBR is the likely cause; see [packet-loss.md](packet-loss.md). That is unconfirmed. |

## Changes

| Change | Effect alone | Kept |
| --- | --- | --- |
| Suspect a silent home replica (below) | First second of a partition: 162 to 87 ms | Yes |
| The load generator writes from its pacing thread, and has a Go processor for each | Read p50 1.1-1.8 to 0.59 ms, measured together with returning the client from 7 to 14 cores. It had been measuring itself. | Yes |
| The emulator is kept off the nodes' cores | Lateness p99 2.5 to 2.2 ms: within the noise | Yes, for isolation |
| One loop on a two-core node, so no request changes loops and the log writer has a core | p99 71.4 to 66.8 ms and 10.0 to 7.7 cores, but steal also fell | As `--loops` |
| Loops poll for 300 µs before they sleep | p99 66.8 to 66.0 ms, read p99 1.6 to 1.4 ms, for 33% more CPU | No |
| 100 and 300 µs scheduler slices for the log writer and the loops | 74.2 to 76.8 ms; 66.6 to 68.1 ms | No |
| Reno on the loopback sockets | 76.5 to 74.2 ms, while steal fell from 6.4 to 5.5 | No |
| An idle-priority spinner on each core, so that no vCPU halts | 76.8 to 90.6 ms | No |
| No huge pages | The three-node spike below remained | No |

None of this changed the server's steady state: it measures the same as `baseline`.

## Suspecting the home replica

Each write had its own timer, which left three gaps:

1. A replica that is cut off has sent receipts for 30 ms of entries that never arrive. They waited 175 ms for the retry
   timer. With three nodes in the region they are 1% of a second's writes, so they set its p99.
2. Every later write paid the 4 ms hedge delay, until the link was declared down.
3. A replica that returns sends receipts before it has reconnected to its peers.

Now one missing receipt, from a node that has sent no write reply at all since, hedges everything that the node holds and
every later write. Requiring silence keeps a slow sync from triggering it, because commits still arrive. The suspicion
outlasts the failure by the failure's own length, at most 1 s. A fixed second was rejected on paper: one 4 ms stall a
second would triple the work for ever. The cost is that reads of those shards probe for that much longer.

The 162 ms run was on tmpfs and the 87 ms run on disk. The two new cases of `LatencyTest` isolate the change in virtual
time: without it the worst write takes 163 ms through a cut and 245 ms through a return, and with it under 123 and 89 ms.

## What bounds the missed rows

**Write p99 is 1.13x in the best run, not 1.05x.** Two appends in series take 1.8 ms at the median and the client 0.4 ms,
which leaves under 1 ms for every tail, while the emulator's own p99 is 1.2 ms each way. The next steps, none built:

- Send the entry before the origin's sync and confirm it afterwards, which saves one append. A peer would hold entries
  that their origin may lose, and must keep them invisible across a restart. That changes the log and wire formats.
- Keep two groups in flight, which saves the 0.3 ms wait in each append. Recovery would have to accept a torn group before
  an intact one.
- Prepare the next segment off the writer thread.

**Three nodes reach 63 to 64 ms in their first seconds** without steal, but all four runs had 74 to 123 ms in the third
measured second, 5 s after the load starts. Loop iterations of 7 to 28 ms occur in those runs. The cause was not found. The load generator's
only garbage collection of the run (4.6 ms) falls at the start of that second, so a burst after it is the first suspect;
background work in the row store is the second.

**Read p99 is under 1 ms only at low load.** At 120,000 requests/s the generator's own sends are 0.6 ms late at p99, and
the server's share is a wake-up and up to one loop iteration.

**Reads in a region whose home replica has failed** had a p99 of 200 to 470 ms, before and after the change. Reads have no
such suspicion and wait at least 100 ms before they try another replica.
