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
| An empty strong read that the node's own replica serves, then reads of its own store | Chosen. The marker flag never leaves the process, `list_stores` skips empty tables at one seek per store, and one WAN round trip covers a 2 MiB block of any number of tables. |

A page can end inside a partition. The backup drops that partition from the page and starts the next page with it. If it
makes no progress, it reads the partition alone with an 8 MiB limit. So a batch is torn only in larger partitions, without
a store snapshot that would have to live across requests and survive a change of replica.

The schema is read before the rows, to select stores, and again afterwards, because rows can use a column that was added in
between. A store that changed in between was fenced shard by shard, so its rows are discarded and not kept in part.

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
