# The replication log

Every write is synced twice in series, at its origin and at a peer. At Saltmere's load a node syncs about 600 times a
second with one entry each; a saturated node writes hundreds of MB/s. The log also has to tell a torn write from a
damaged disk, because the second means a rebuild and the first must not.

All figures are from a 32-vCPU KVM guest with ext4 on a virtual disk, while other builds and tests ran (load average 10
to 200). CPU times repeat within about 25%. Tail latencies mostly measure the other load, so none decided anything.

## Writes

Earlier measurements favoured `O_DIRECT | O_DSYNC` into blocks that have been written before. The options for getting
such blocks:

| Option | Result |
| --- | --- |
| Zero whole segments in advance | Not built: it doubles the bytes written at 500 MB/s, and 300 idle nodes hold 300 spare segments |
| `fallocate` only | 167, 185, 224 µs of CPU per batch; p50 993, 1,595, 613 µs |
| Extend a small write by 256 KiB of zeros (chosen) | 153, 158, 188 µs; p50 834, 868, 502 µs |

(`log_benchmark --rate 600 --batch-bytes 200`, alternately with `--zero-fill-bytes 0`; the CPU includes the event loop.)
The same runs gave 14.5 to 17.4 µs per 1 KB batch at 50,000 a second, and kept up with 524 MB/s of 64 KiB batches for 51
to 60 µs each. That is close to this disk's limit: 8 MiB writes to new blocks took 8 to 23 ms.

**Wrong guess.** I first reused released segments only above 1 MB/s, to keep idle nodes small. On a running cluster at
200 writes/s the writer then wrote 8,093 bytes per sync: every 64th commit still carried zeros. Keeping spares from
128 KiB/s, and discarding the smallest first, gave 4,088 bytes. The CPU per sync did not change (142 and 140 µs). An idle
node's directory is 2.1 MB, and its writer uses under 0.2 ms of CPU a second.

Groups are padded to 4 KiB, so a 200-byte entry costs a block. Rewriting the last block instead would save space but no
bandwidth, and a torn rewrite could damage an acknowledged entry. This disk accepts 512-byte writes, but its physical
sector is 4 KiB, which has the same risk.

## Who waits for the disk

A test program made 1,500 synchronous 4 KiB writes, 1 ms apart. Three alternating runs; the sleep alone costs 36 to 52 µs.

| Driver | CPU µs per write | p50 µs |
| --- | --- | --- |
| Blocking the caller (the floor) | 170, 163, 151 | 361, 313, 277 |
| Writer thread, eventfd back (chosen) | 289, 340, 229 | 526, 604, 387 |
| io_uring from the caller | 138, 187, 117 | 392, 575, 366 |

io_uring is below the floor because a kernel worker performs the flush and is not charged to the process, so its real
gain is at most the gap between the first two rows: about 120 µs a sync, or 7% of a core at 600 syncs a second, and 20 to
130 µs of latency against a 60 ms round trip. Container runtimes commonly block it, so the thread would have to stay as a
second driver, and the loops would have to hand the one write in flight to each other. It was not built. It is the next
step if CPU at low load matters.

## Pacing commits

Waiting for 1 ms between commits makes groups larger, and with them the messages that follow. Three local nodes of two
loops, `loadgen -workload update`, alternating runs:

| Load | Interval | Writes per server CPU second | p50 ms |
| --- | --- | --- | --- |
| 60,000/s | 0 | 19,947; 20,022; 13,672 | 5.8; 4.5; 2.0 |
| 60,000/s | 1 ms | 19,262; 19,508; 19,152 | 4.6; 4.6; 5.0 |
| Closed loop | 0 | 41,826; 42,551; 39,605 | 4.7; 7.3; 6.2 |
| Closed loop | 1 ms | 45,760; 45,246; 38,992 | 5.0; 5.3; 6.8 |

In the first two pairs the machine was so busy that it paced the log anyway. The third shows the trade: 40% more writes
per CPU second for 3 ms, which is the whole latency budget above the network. At saturation the loops batch by themselves
and the gain is within the noise. It is off, behind `log_commit_interval_micros`.

## Telling damage from a crash

| Problem | Rejected | Chosen |
| --- | --- | --- |
| A missing first or last segment | Chaining segment headers finds only gaps | A control file lists the segments |
| Updating it on a full disk, where releasing segments is the way out | Rename needs a free block | Two copies, overwritten in turn |
| One copy is corrupt | Alternating copies would silently fall back to an older list | Every update writes both |
| Truncation at a record boundary | A growing file looks complete | Segments have a fixed, recorded size |
| Records of a torn group reappear after the next crash | Zeroing the tail at start-up | Each boot starts a segment |
| Damage in the last group | It is indistinguishable from a torn write | A seal after an idle second; until then, the peers' marks |

The first crash test ran 1,641 pairs of a crash and a crash during recovery. Of four planted bugs it and the corruption tests
first caught three. The fourth, not syncing the loaded control file before overwriting the other, passed because the
test's control file fitted in one sector and could not tear. The test now starts with 60 boots.

## Free space

A fixed reserve of 256 MiB would have made a smaller volume read-only from the start, so it is capped at an eighth of
the volume. A second fault was found by reading the code: with a dead peer, the log grew towards its 16 GiB cap, and on a
smaller disk the node then refused writes until the peer returned. The cap now drops to zero when space is low. Without
that, the simulated 2 MiB disk refuses writes after 944,000 bytes of values.

## Measuring the log

`ninja -C build/release log_benchmark && build/release/log_benchmark --directory build/log --rate 600 --batch-bytes 200`
appends in an open loop and prints throughput, CPU time per batch and latency percentiles.

## The steps of a recovery

1. Load the control file, and check that every listed segment has its full size.
2. Read the last segment from its recorded end up to the first record that is not intact. That is the end of the log.
3. Look at every later block boundary of that segment for an intact header whose synced position is past that end.
4. Write the last group and the loaded control file again, unchanged, because a cache may have returned data whose sync
   failed.
5. Record the ends and the new boot, and remove the segment files that are not listed.

Start-up reads at most one segment. The checksums of the others are checked whenever they are read, and by
`tidemark inspect --verify-log`.
