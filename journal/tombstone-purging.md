# Purging tombstones and expired rows

## Problem

Replication supplies a horizon for each shard: no mutation at or below it will be applied again. That alone does not make
a tombstone removable. Mutations arrive out of order, so an *older* write may have been applied *after* the tombstone. It
then lies above the tombstone in the LSM tree: in a newer level, the memtable or the write buffer. Partition and range
tombstones add a second hazard, because the rows that they cover are other keys.

## Options

| Option | Verdict |
| --- | --- |
| Compaction filter that drops tombstones below the horizon | Wrong. The filter sees one value, not the merge operands above it, so the late older write reappears. Not built. |
| The same, checking each candidate with a `Get` | Correct for row tombstones. It cannot tell when the last row under a range tombstone is gone, and a cold key range is never compacted, so a queue stays slow. Not built. |
| Minimum version of each file, as in Cassandra | RocksDB 7.8's filter context does not name the input files, and one cold file blocks purging. Not built. |
| Periodic sweep of each shard | O(data) for a few deletes. Not built. |
| **An index of (time, key), and a job that rewrites the fully merged value** | Chosen. |

The job reads the merged record and writes a `Put` or `Delete`, which shadows every operand in every level. It runs on
the thread that writes the shard, so no write falls between its read and its write. It needs only an ordered map, so the
simulation's store runs the same code. The price is one more key, one read and two writes for each deleted or expiring
row; that cost has not been measured separately. To keep it off the common path, attribute tombstones that accompany a
permanent cell (`INSERT` with nulls, a collection overwrite) get no entry, and times are rounded up to 10 s so that the
entries of a hot row coalesce.

## Ordering rules

1. A pass starts only after the shard's write buffer is in RocksDB *and* reads have stopped merging that buffer.
2. Covered rows go before their tombstone, and reads fetch the tombstone before the rows. A read that overlaps a purge
   therefore needs no snapshot.
3. A step does not see its own batch, so it never returns to a partition that it has swept.
4. An exported row carries its covering tombstone. The first idea was to omit covered rows. But the partition's
   tombstone record may have left in an earlier chunk, before the tombstone arrived; the receiver would then keep its own
   older copy of the row, with nothing to hide it.
5. The row cache holds only rows of partitions without tombstones.

## Wrong guesses

- The first sweep skipped rows whose highest covering tombstone was above the horizon, expecting a later pass to take
  them. In a queue (`DELETE ... WHERE time < ?` after each batch) the newest tombstone covers everything and is always
  above the horizon, so nothing was ever purged. The random test missed it, because its workload ends. Found by reading
  the code; the sweep now removes whatever is both covered and at or below the horizon.
- Range tombstones were first kept as distinct cells until purged. The same workload then adds one with every delete, and
  every read of the partition parses them all. The merge now removes a range that lies within another of at least its
  version. Disjoint ranges still cost each read time in proportion to their number.

## Checking the test

`row_store_model_test.cc` compares the store with an oracle that keeps every change. It failed on each of four planted
bugs: a pass that ignores buffered writes, a tombstone removed before its sweep ends, a row cache that ignores partition
tombstones, and a tombstone filter that is not loaded at start-up.

## Index entries of dropped tables

The index is ordered by time, so `DROP TABLE` left the primary keys of its TTL rows there until they would have expired.

| Option | Verdict |
| --- | --- |
| An index ordered by store | Other bytes on disk, and a purge pass would have to visit every store. |
| A compaction filter that drops entries of fenced stores | Stateless, but nothing compacts the files of far-future times. |
| Derive the entries from the dropped rows | O(data), and misses those of rows that were overwritten. |
| A marker per dropped store, and a sweep that seeks to the marked stores at each index time | Chosen. Drops share a sweep, and the marker survives a crash. A 30-day TTL in the shard costs 260,000 seeks, at 512 per second. |
