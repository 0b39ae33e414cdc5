# Table file writes under a light load

A node flushes every 30 s to bound its restart time. RocksDB compacted every fourth file into the base level, and since each
file spans all shards, that rewrote the whole level: 3.2 MB/s for 10 writes/s. The target is 30 times the written records'
bytes plus 50 KB/s.

| Option | Verdict |
| --- | --- |
| Flush less often | Lengthens the replay, and delays purging. Not built. |
| Universal compaction | Needs twice the space for a full compaction. Not built. |
| Merge small files within level 0; compact at a quarter of the base level | 3,188 KB/s in the first minutes: small files triggered the compaction that the preceding load had deferred. |
| **The same, but small files do not count** | Below. |

Which files to merge was chosen with a model. The figures are bytes written for each flushed byte.

| Rule | 50 flushes | 200 | 1,000 | 10,000 |
| --- | --- | --- | --- | --- |
| The adjacent pair of closest sizes | 2.6 | 4.5 | 10.9 | 75 |
| While a file is no larger than all newer ones | 2.1 | 3.7 | 7.8 | 27.3 |
| **Up to the file that is smallest relative to all newer ones** | 2.3 | 3.9 | 6.8 | 12.3 |

`make bench-write-amplification`, uniform updates, one run each on a loaded machine; KB/s:

| Build | Memory | Data | Seconds per rate | 10 writes/s | 600 writes/s |
| --- | --- | --- | --- | --- | --- |
| Target | | | | 72.2 | 1,382 |
| Release 0.3 | 2 GiB | 389 MB | 120 | 3,189 | 246 |
| Now | 2 GiB | 977 MB | 300 | 19.9 | 135 |
| Now | 16 GiB | 592 MB | 300 | 13.8 | 132 |

Five minutes include no compaction into the base level. Computed for all levels of a 400 GB node, a flushed byte is written
about 34 times.

## A regression under heavy load

The first version compacted as soon as level 0 was large enough, also with one to three files. While flushes follow full
memtables, it now waits for four. Saturating appends for 20 s with 512 MiB, one run each on a loaded machine:

| Build | Flushed | Compacted for each flushed byte |
| --- | --- | --- |
| Release 0.3 | 775 MB | 3.20 |
| First version | 898 MB | 3.65 |
| Now | 1,006 MB | 3.22 |

## 1,311 KB/s at 10 writes/s

With 16 GiB, five runs on virtual machines wrote 14, 16, 1,206, 1,311 and 2,170 KB/s. The last three are 543 to 590 MB in all.

The cause is one rewrite of the first flushed file. It moves to the last level unchanged, and RocksDB 7.8 compacts every file there
that still has sequence numbers as soon as any snapshot is released (`ComputeBottommostFilesMarkedForCompaction`). A load that fits
about one memtable leaves such a file. `--records 200000 --warmup 35 --duration 150` shows it: one file of 76 MB is rewritten
two minutes after the load, and every other 15 s write 0.1 to 0.3 MB. It happens once for each such file, and does not depend on the
light load. It is not fixed: releasing a snapshot earlier would only move the same bytes into the load.

Two earlier explanations were wrong:

- The load's last compaction outlasts the warm-up. The outliers' sizes were too alike for that.
- A merge in level 0 rewrites the load's files. That was a real fault, though. After four flushes of 56 KB beside files of 159 and
  20 MB, "the file that is smallest relative to all newer ones" is the oldest, and all are merged. A merge now stops before a file
  that is 64 times as large as all newer ones.

Another cause of extra writes remains, from reading RocksDB 7.8: a compaction installs the trigger with which it started. If that was
one file, a flush during the compaction starts a second one. It happens at most once for each justified compaction.
