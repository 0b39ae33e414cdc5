# CPU cost of the row store

## Problem

Three replicas apply each write, so the store is the largest fixed part of a write's cost. Measurements made before this
design gave 6.6 µs (Zipf) and 11.3 µs (uniform) for a merge operand written straight to RocksDB, and 17 to 22 µs for a
point read. The goal was 3 µs for each write.

## Method

`row_store_bench --writes 8000000 --reads 300000`: 2 million rows, one loop, a budget of 512 MiB. Variants ran at the same
time, three rounds. The machine's load average was 60 to 190 on 32 vCPUs and it has no performance counters, so all
figures are inflated and differences below about 15% are noise. Read costs also depend on how many level 0 files a run
happens to end with. Cells are CPU µs for each operation: median (minimum–maximum).

## What each change gains

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Write buffer of 51 MiB, against 0.5 MB | Update, Zipf | 7.4 (7.3–7.7) | 3.2 (3.0–4.4) |
| | Update, uniform | 12.0 (11.9–12.2) | 6.3 (5.8–6.8) |
| Hash index in the buffer, against a B-tree (8f353ec) | Update on the loop, Zipf | 1.9 (1.8–2.0) | 1.5 (1.5–1.5) |
| | Update on the loop, uniform | 1.7 (1.6–1.8) | 1.0 (0.9–1.0) |
| Row cache (4c89055) | Point read, Zipf | 36.5 (35.3–43.7) | 19.4 (19.4–23.8) |
| | Point read, uniform | 25.8 (23.5–42.1) | 28.0 (26.1–44.4) |
| | Hottest key, on the loop | 6.4 (4.4–9.4) | 1.3 (1.0–1.4) |
| No tombstone lookup in stores without any (1b728c9) | Point read, uniform | 28.0 (26.1–44.4) | 24.7 (23.0–28.0) |
| Page cache reads on the loop, with `RWF_NOWAIT` | Point read, uniform | 50.7 (45.1–58.7) | 24.7 (23.0–28.0) |

The "with" builds of the hash index and the tombstone lookup hold both changes; one affects writes and the other reads.
The tombstone lookup's gain is within the noise; one earlier pair of runs gave 37.6 against 27.0.

- **Write buffer.** Uniform keys hardly coalesce. They gain because RocksDB receives long ascending runs, and because the
  writer thread wakes less often. The small buffer pays for one wake-up every few rows, so it overstates the gain against
  writing directly.
- **Hash index.** The first buffer was a B-tree, because range reads need order. It was the top entry of the profile.
  The tree is now brought up to date only when a range read needs it. The writer thread sorts for itself, which gives back
  part of the gain: 7.0 (7.0–7.3) to 6.3 in total.
- **`RWF_NOWAIT`.** RocksDB's own nonblocking mode stops at the block cache, which sends nearly every uniform read to a
  worker although the page cache holds the block. The thread hand-off cost as much as the read.

## RocksDB options that were tried

One run each, uniform keys, before the row cache and the hash index.

| Option | Update | Bytes written | Point read |
| --- | --- | --- | --- |
| **Leveled, LZ4, 4 KiB blocks, partitioned index and filter** | 7.0 | 322 | 23 |
| No compression above the last level | 7.1 | 601 | 20 |
| Whole-file index and filter in the cache | 7.1 | 362 | 50 |
| Level multiplier 4 | 6.7 | 291 | 31 |
| 8 files in level 0, base level of 400 MB | 5.8 | 242 | 46 |
| Universal compaction | 5.4 | 241 | 72 |
| 16 KiB blocks | 6.9 | 327 | 35 |

LZ4 was the top entry of the compaction profile, yet turning it off gained nothing, with twice the bytes to write. Every
option that makes writes cheaper keeps more sorted runs, and a read must merge an operand from each. None wins overall.

Debian's RocksDB contains no CRC32 instruction, so the XXH3 checksum is pinned.

## What bounds the result

Zipf updates are close to the goal; uniform updates miss it by a factor of two. In the first build's uniform profile,
compaction took 46% of the samples, the writer thread 14% and flushes 12%: an operand of about 130 bytes eventually
rewrites a row of about 690. Two steps remain untried:

- Ingest sealed buffers as table files, which would save most of the writer thread's share.
- Shrink the records: versions take 260 of those 690 bytes.

A write of 1 MiB costs 3.7 ms in an otherwise empty store (one run), and 11 ms next to small rows, which its compactions
then rewrite too: keys start with the shard, so all tables interleave. Blob files were not tried.

## Later attempts, in format 2

In a saturated cluster no function has more than 7% of the samples. The top entries were cache misses in the write buffer: the
hash table, the row and its record, one after the other.

| Change | Measure | Without | With | Kept |
| --- | --- | --- | --- | --- |
| `MergeQueue` prefetches each step for 32 merges | µs on the loop, Zipf; two runs side by side | 1.87, 1.91 | 0.98, 1.23 | Yes |
| | The same, uniform | 1.31, 1.34 | 0.79, 0.88 | |
| | Thousands of Zipf updates per CPU second, three nodes | 55, 64, 66 | 52, 59, 82 | |
| Link-time optimization, on an earlier commit | The same | 47, 53, 64 | 51, 52, 65 | No |
| jemalloc's `oversize_threshold:0` | Writes of 1 MB per CPU second; two runs side by side | 152, 170 | 172, 177 | Yes |
| Table files of 4 MiB, doubling with each level | Bytes written for each uniform update, at 22 times the budget | 551 | 553 | No |
| Also a level multiplier of 5 | The same | 551 | 576 | No |

The cluster runs were on an 8-core virtual machine whose speed varied by more than either change could gain, so they show nothing.

**One write at a time.** At 1,500 updates/s, three nodes made 2,150 per CPU second. Two thirds of the samples were in the kernel,
and half of those in the log's synchronous write. The store is not what bounds it; `log_commit_interval_micros` trades
latency for that time. With go-ycsb 39% are in the kernel, because that client does not saturate the nodes and batches stay small.

**Writes of 1 MB.** `memmove` takes 31%, spread over about 20 copies in the network, the log and the store, none above 4%. Page
faults took 13% and checksums 5%. Passing shared buffers instead of strings would be the next step.

## Cost of each operation, before release 0.4

`row_store_bench` runs one loop on 2 million rows of 12 attributes of 33 bytes, with a budget of 512 MiB and the files in the
page cache. CPU covers all threads, flushes and compactions included. Figures are the median (minimum–maximum) of three
runs, in microseconds, on a KVM guest with 32 AMD EPYC vCPUs that was heavily loaded by other work (load average about 50 to 260).

| Operation | Zipf 0.99 | Uniform |
| --- | --- | --- |
| Update of 2 attributes | 3.3 (3.2–3.5) | 6.3 (6.0–6.5) |
| Of that, on the event loop | 1.4 (1.4–1.4) | 0.9 (0.9–0.9) |
| Insert of a whole row (the same load in both) | 13.6 (13.3–13.9) | 13.6 (13.4–14.5) |
| Append of 100 bytes | 9.4 (8.7–10.5) | 8.5 (8.1–8.8) |
| Write of 1 MiB | 11,200 (11,200–12,700) | 11,200 (10,400–13,000) |
| Point read, from an empty row cache | 11.4 (10.7–11.6) | 25.0 (24.7–26.4) |
| Alternating updates and reads of one row, each | 1.1 (0.9–1.4) | 0.8 (0.8–1.3) |
| Newest 20 rows of a partition | 27.9 (26.3–30.8) | 33.3 (27.8–46.0) |
| Table scan, for each row | 2.5 (2.4–2.9) | 2.5 (2.4–2.8) |

With data at 11 times the budget (`--memory-mib 256 --rows 8000000 --distribution uniform --rate 60000 --workloads
update,read`; one run, page cache not limited), 60,000 updates/s ran for 170 s without a refusal. Each cost 12.2 µs and
904 written bytes. Point reads had a p99 of 83 µs, and the process peaked at 358 MiB, of which 61 MiB is the benchmark's.

## Measuring the store

[Capacity](../docs/capacity.md) has figures for a whole node. This benchmark measures each operation of the store on one loop:

```sh
ninja -C build/release row_store_bench
build/release/bench/storage/row_store_bench --distribution zipf    # or uniform
```

## Thresholds in release 0.4

Under a light load, flushes write small files. They are merged with each other, and compacted into the next level only when
they reach a quarter to a half of its size. Disk writes thus follow the write rate, not the size of the data.

Clients' writes are [paced](../docs/memory.md) once level 0 has more than 8 files, a flush lasts longer than half a memtable
takes to fill, or sealed buffers accumulate. A node refuses writes only while its buffers exceed their budget, or the disk is full.

A read runs on the event loop if the row cache, RocksDB's block cache or the operating system's page cache holds its
data. It moves to a worker thread if it would wait for the disk or examines more than about 300 records. On a file system
without `RWF_NOWAIT`, every block cache miss moves to a worker. Each loop has up to 16 workers. A read that has waited a
second for one is refused, and the coordinator tries another replica.

A replica's page ends after 10,000 dead rows, so a long run of tombstones is read in steps. Each loop remembers up to 1,024
such runs in memory, if their keys are below 512 bytes. Later reads skip a run; a write into it divides it.

## The paths as built

### Writes

A write never reads the disk. Its event loop merges it into the shard's write buffer, where updates to one row coalesce.
Buffers are sealed in turn, and a writer thread stores each in RocksDB as one sorted batch. The replication log holds the
data until RocksDB has flushed it, which starts within about 30 s.

Small flushed files are merged with each other before they move to the next level, so disk writes follow the write rate,
not the size of the data. When flushes or compactions fall behind, clients' writes are [paced](../docs/memory.md#overload).

### Reads

A read runs on the event loop if its data is in memory. It moves to a worker thread if it would wait for the disk or
examines more than about 300 records. On a file system without `RWF_NOWAIT`, every block cache miss does. A read that
has waited a second for a worker is refused, and the coordinator tries another replica.

Reads skip a deleted range at once if the delete was its partition's newest write. Otherwise, and after a restart, the first
read passes the dead rows in steps of 10,000, and later reads skip them. Each loop remembers 1,024 ranges of either kind,
with keys below 512 bytes.
