# Full disks, truncated files and restart time in the row store

## Full disk

RocksDB stops all writes after ENOSPC, and its `Resume` has been reported to succeed while writes still fail
(facebook/rocksdb issue 11643). Two options: drive that recovery, or never show RocksDB the error. The store does the
second. Its file system repeats a write, file creation or rename every 100 ms while it returns ENOSPC. Appends are
turned into positioned writes, so repeating a partial one is harmless. A failed sync is never repeated.

A compaction that waited kept its partial output, so it now [fails instead](bugs/K25-compaction-fills-disk.md).

## Truncated MANIFEST

RocksDB treats an incomplete last record as a torn write and opens the older state. With the check removed, the test that
halves the file fails. Without a write-ahead log that would silently lose flushed data whose log segments were released.
The store therefore records the flushed sequence in a file of its own, at one more sync for each flush. The first version
of the test cut only 3 bytes, and the store opened: the flush itself was still recorded.

## Restart time

Drop fences are permanent, and the write path needs them in memory. Loading all of them at start-up took 1.33 s of CPU
after 10,000 drops on a node with all 256 shards (2.56 million records, 75 MB), and grows with every drop.

| Option | Verdict |
| --- | --- |
| One packed record for each shard | A constant factor only. Not built. |
| Look up each (store, shard) on first use | A lookup, and perhaps a disk wait, for each of up to 25 million pairs. Not built. |
| **Load 512 for each shard, the rest in the background** | 0.06 s on the same data (one run each). |

Until a shard's load ends, a fence check is a RocksDB lookup on the event loop. It is the only read there that may wait
for the disk.

## A flaky flush notification

A lazy flush waiter first read RocksDB's latest sequence when its completion reached the loop. By then later batches had
raised it, so the waiter missed the flush that covered it and waited for the age limit. The test with a one-hour age limit
hung in two of four runs. The sequence is now read on the writer thread.
