# Flushes and the tail at high rates

## Problem

At 300,000 mixed requests/s on nine nodes with two loops and two cores each, most seconds have a write p99 within 8 ms of the network's minimum, and a few have 20 to 50 ms more.
A temporary build logged each iteration and each write of the log that took over 8 ms, on an idle machine:

| Suspect | In three runs of 9 s |
| --- | --- |
| A new log segment, or a slow write | 3, 2 and 10 events of at most 13 ms |
| A long iteration | 37, 14 and 105 events of at most 29 ms. The longest ones computed for at most 11 ms and were preempted for the rest. |
| A lock or a page fault in those | No voluntary context switch, and at most two faults. On a loaded machine, one fault on a huge page took 5 to 7 ms. |

So other threads take the loops' cores, of which the loops need 80%. The lazy flush sealed all 256 buffers at once, so every loop's writer thread ran at the same time, and RocksDB's flush
followed. For 50,000 rows each of the two took 50 to 100 ms of CPU time per node. The check of the stores after a start also seals all buffers, once.

## Options

With a flush every 5 s instead of 30, so that each run of 10 s has two. Three runs, no profile.

| Variant | East's write p99, ms | The two worst seconds' write p99 over all regions, ms; the others have 85 to 95 |
| --- | --- | --- |
| All buffers at once | 84, 78, 81 | 109 and 97, 103 and 95, 107 and 105 |
| **Sealing evenly over 1.9 s** | 78, 119, 76 | 104 and 92, 164 and 92, 107 and 92 |
| Also the store's and RocksDB's threads at nice 10 | 77, 86, 74 | 102 and 95, 109 and 108, 104 and 91 |

Even sealing removed one of the two spikes in every run, but the worst run is also its own, and three runs do not establish a lower p99. The other spike comes in the same second with a lower
priority too; its cause was not found. The lower priority is not kept, because it would starve flushes on a shared machine.

The sweep starts every 28.1 s, so a write is still flushed within about 30 s. All loops end it together, and share one flush. An immediate flush is unchanged.
