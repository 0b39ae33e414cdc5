# Backup: logical rows from a replica that has served a strong read

## Problem

Operators must be able to restore one tenant, under another name, into a cluster of any size and format. Release 0.1 was
frozen while this was written, so nothing stored or sent between nodes could change.

## Options

| Option | Verdict |
| --- | --- |
| RocksDB checkpoints on each node | Not built. The files mix all tenants, depend on the store format and the shard map, and one replica may lack acknowledged writes. |
| `SELECT` and `INSERT` through a driver | Not built. It needs a CQL client in the binary, and cannot see the row marker or each element's TTL. |
| Strong `ReadRequest`s through any node | The first plan. Results omit the row marker, so a row of key columns only would lose its TTL, and a row made by `UPDATE` would outlive its cells. A flag for it would have changed a peer message. It also costs 256 reads per table, empty or not. |
| An empty strong read that the node's own replica serves, then reads of its own store | Chosen for 0.2, and extended below. The marker flag never leaves the process, `list_stores` skips empty tables at one seek per store, and one WAN round trip covers a 2 MiB block of any number of tables. |

## Atomic batches in a backup

Release 0.2 read each block at its own time. A restore could then show half of a logged batch, or of a write to a partition
above 8 MiB.

| Option | Verdict |
| --- | --- |
| Keep the fuzzy copy, and append the writes made meanwhile | The backup would need versions and tombstones, and each replica a redo log of hours. |
| Read again the partitions that batches touched | The second reading sees new batches, so it need not end. |
| Cut at a closed timestamp | The store keeps no older values, and closing needs all three replicas. |
| Pause batches while the shards are pinned | Costs latency, and misses batches that await recovery. |
| Pin each replica, and complete the batches in flight from their intents | Chosen. docs/backup.md has the steps and the argument. No stored byte and no peer message changes. |

All replicas are pinned, so that a failure costs at most the current partition: the command truncates its file back to the last
partition boundary when another replica answers. A part at or below the replica's closed timestamp is not merged, because its
tombstone may have been purged. A replica that imports a chunk meanwhile leaves the snapshot, since an intent and its removal
could arrive as one record.

The cost is disk space during the backup, and a failure if all replicas of a shard restart. In exchange a block no longer costs
a WAN round trip, and is read on an admin thread instead of an event loop.

Expiry times are absolute. Restarting each TTL at the restore would bring back sessions and data past their retention.

## Repeating a restore

Writing the rows again is idempotent, but only while no tenant has written. So grants come last, and each keyspace carries
a phase in its otherwise unused `replication` map. Once one keyspace is `loaded`, a repetition writes no row. Each request
has a deadline in cluster time, so a paused node cannot apply it with fresh versions after the restore has ended.

## What failed

- The first restore sent all mutations of a block at once, 1 MiB each, and repeated those that timed out. With a load
  average near 400, a table of 24 MB grew one node's log to 1.2 GB in 50 s and had not finished. A request now keeps about
  512 KiB in flight, in mutations of 64 KiB, and halves that after each failure.
- A concurrent change added a read path that strips the row marker without decoding. It merged without a conflict, and
  was noticed in review. The test compares an inserted and an updated row after their last value is deleted.
- The stale-replica test passed with a local read planted in place of the strong one, because the command did not get its
  rows from the cut-off node. It now also calls that node directly. The other planted bugs (small pages for large partitions, a
  dropped row marker) failed their tests at once.

## Measurements

`make bench-backup`, one run each. The load averages differ, so the columns do not isolate the effect of the write window.

| Input | First version: backup, restore, load average | With the write window, in format 2 |
| --- | --- | --- |
| 2,000 rows | 6.9 s, 9.1 s, 383 | 3.2 s, 2.2 s, 71 |
| 10,000 tables | 7.8 s, 13.4 s, 385 | 3.7 s, 8.7 s, 78 |
| 4,000,000 rows, 948 MB | 17.9 s, 67.4 s, 130 | 11.9 s, 60.0 s, 71 |

A restore takes five times as long as its backup: each row is a replicated write on three nodes that share one disk here.
Importing blocks as snapshot chunks would avoid the log, but needs a new peer message.
