# The layout of large rows

Up to 0.3 a row was one record, and so were the range tombstones of a partition. Every read merged the whole record on the
event loop, and a row of 66 MiB stopped its nodes.

## Layouts tried

`bench/storage/record_split_bench`, microseconds per operation, on a loaded machine:

| Elements get their own keys | Insert 10 elements | Read them | Add one to 100,000 | Write and read one of 100,000 |
| --- | --- | --- | --- | --- |
| Always | 70 | 37 | 37 | 300 |
| Above 8 KiB | 8.4–9.2 | 7.5–8 | 7.7–8.5 | 132–138 |
| **Above 32 KiB** | 6.7–7 | 9.3–9.9 | 6.5–7.7 | 95–103 |
| Above 128 KiB | 5–7 | 9–10.6 | 8–8.4 | 120–140 |
| Never | 6.1–6.4 | 9.9 | 2.5 | 71,000–73,000 |

"Always" is the same mechanism with the smallest threshold, so it overstates a layout that writes the keys directly. Small rows
stay one record, and the writer thread moves cells to fragments afterwards. The split is local: snapshots, digests and backups
see logical pieces, which `merge_records` combines. The price is that an element of a large collection is written twice:
47–61 µs of CPU on three nodes, against 22–32 µs in 0.3.

Tried and reverted: one seek to the last fragment in place of a lookup per moved element. It saved 25%, on appends only.

Rejected without a measurement:

- Blocks of elements: an update of one element rewrites its block.
- Splitting on the event loop: a write would have to read.
- Fragments in snapshots: replicas would have to split alike.
- A maximum version per file, to skip the rows below a range tombstone: it does not help in memtables or mixed files.

## The first read after a large delete

A row under a range tombstone may be newer than it, so a read cannot simply seek past the range.

| Option | First read after deleting 1,000,000 rows |
| --- | --- |
| A cache of the dead ranges that reads have passed | 0.6–0.8 s |
| Fill that cache by a scan when the tombstone arrives | The same for a read that follows at once. Not built. |
| **Also mark the range dead if the tombstone is newer than a bound on its partition's versions** | 0.6, 1.0 and 2.5 ms on a virtual machine, where the first read before the delete took 1.7, 2.2 and 1.1 |

The bound is the higher of a maximum for each of 16,384 groups of partitions, in memory, and one for each shard, from a property of
the table files. The first option remains for a tombstone that arrives after a newer row, for a shard with a file of release
0.3 when the node started, and after a restart that precedes the purge.

## Result

`make bench-large-rows`: idle 32-core AMD EPYC, 3 nodes of 4 loops, the medians of three alternating runs in microseconds.

| Read | 0.3 | Format 3 | Clean partition |
| --- | --- | --- | --- |
| A column beside 1,000 elements | 518–922 | 193–221 | |
| A column beside 100,000 | 62,746–95,375 | 188–201 | |
| One element of 1,000 | 1,383–2,191 | 206–237 | |
| One element of 100,000 | 154,358–209,324 | 197–211 | |
| A set of 100 after 150,000 updates | 21,269–42,640 | 263–378 | 153–174 |
| A row after 50,000 range deletes | about 56,000 | 176–190 | 135–151 |
| The first row after 1,000,000 deleted ones | 386,000–472,000 | 169–191 | 218–242 |

Purging takes 19–31 µs of CPU per range at 5,000 ranges, and 16 µs at 50,000 (two of three runs finished in time; none of
0.3 did). Another tenant had no failures, against up to 13,886 in 0.3. Unexplained: during the 50,000 range deletes its write
p99 was 254–355 ms, against 78–93 ms during 5,000 and 63 ms when idle. The scenarios shared one disk.

## Other causes of excess memory

Probes of sizes that a client controls found two more: the result metadata of nested user types (2.4–7 GB), and the index
blocks of long keys with a common prefix (1.2 GB). Both now stay near 180 MiB under a limit of 256 MiB.

## When a record is split

| Cells of one record | Size |
| --- | --- |
| Collection elements and their tombstones | 32 KiB. Tombstones have their own key range, which reads do not scan |
| A partition's range tombstones | 2 KiB. One seek then finds the tombstone over a row |
| Other values | 5% of the store's memory, at most 32 MiB |

A record is checked after a random sample of its writes, and whenever a read finds it too large. The scrub, or
`tidemark verify`, therefore converts the rows of earlier formats.
