# Ordering the lifecycle journal and the row store

A store's `create_intent` must be durable before its data is, or a crash leaves an orphan. But stores are created by
their first write, inside `apply_mutation`, which can neither wait nor fail.

| Option | Verdict |
| --- | --- |
| Sync the intent before the write | Blocks the loop, or needs a queue of held-back mutations that reads must see |
| Hold back the checkpoint until the intent is durable, so that log replay records it again | Data is unexplained until replay and catch-up have finished, so quarantine could never be sure |
| Sync the journal before every flush (chosen) | The row store has no write-ahead log, so a flush is the only way for data to reach the disk. One hook, and no write waits |

The first crash test covered 1,643 pairs of a crash in create, drop, truncate or compaction and a crash during recovery. It
also runs without the hook, and then finds orphans. On real processes with RocksDB, power was cut before each of a node's
first 120 file operations, and again during each recovery, with no orphan
(`TIDEMARK_TEST_CRASH_STRIDE=1 pytest tests/fault/test_power_loss.py`).

## What an entry is

One entry per transition and shard would be 512 entries for each drop on a three-node cluster, where a node holds all 256
shards. An entry is instead the whole state of a store, with two shard bitmaps, and the last one wins. The drops of all
shards coalesce in memory, and a snapshot needs no format of its own. The container is the replication log's, which
already detects torn, missing and truncated files.

Creation is per node rather than per shard, so that the write path needs only the store's name. The price is that a node
cannot tell when the last shard of a store is gone, so it [lists its shards](dropped-stores.md) before it removes the entry of a dropped table.

## Cost

A test program applied mutations through the journal to a store that does nothing (three runs, busy machine):

| Measure | Result |
| --- | --- |
| Memory at 100,000 tables | 132 bytes per table |
| Per write, 100 tables | 42, 37, 37 ns |
| Per write, 100,000 tables in turn, so every write misses the loop's 4,096-slot cache | 751, 665, 892 ns |
| Opening at 100,000 tables | 63, 75, 121 ms of CPU; 1.9 MB on disk |

A full set per loop would remove the misses, but its memory would grow with loops times tables.

## Lost disks

A node that finds damage resets itself, since the alternative is to wait for an operator with one replica missing. The
danger is a fault that hits all three replicas: they would found the shard again, empty. So the old contents are moved,
not deleted, and are removed only after every replica was copied from peers rather than founded.

A single marker file for both "set aside" and "initialize" would have moved the half-created files aside again on each
retry on a full disk. The marker is now renamed between the two steps.

## When the journal is written

Writes never wait for the journal. Changes are made in memory and committed as a group once a second, and **before every
flush of the row store**. An intent is therefore durable before its effect is.

When the journal exceeds twice the size of its last snapshot by 1 MiB, it is compacted: one batch with an entry for
every store is appended, and the segments before it are released.
