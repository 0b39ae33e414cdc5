# Erasing deleted data

## Problem

A deleted value was still readable in all three logs after `compact`. Reading the formats showed more places than the log.

| Place | Why it stayed | Step |
| --- | --- | --- |
| Rows under a range or partition tombstone; the keys of tombstones | Only a purge removes them, and an idle shard closes no timestamps | Request closure, and wait until the purge index has no entry up to the command's time |
| Paxos state and batch intents | They hold whole mutations | The same, with a margin of 13 s |
| The purge index | A row with a TTL has an entry with its key until the expiry | Remove the entries without a record |
| Secondary indexes | A stale entry holds the value for up to a day | Sweep them after the purge |
| Table files | Old versions, and RocksDB's deletion markers, which hold keys | Compact everything once no older snapshot exists, and wait until the inputs are unlinked |
| The log | The last segment is never released, and a reused one keeps its old tail | Start a new segment, and reuse no earlier one |
| `MANIFEST` | It has the bounds of every former table file | **None.** RocksDB 7.8 starts a new one only when it opens, or at a size that is fixed then |

All nodes purge before any rewrites its files, so that a repair cannot copy data to a node that has finished.

## Options

Only the first was built.

| Option | Assessment |
| --- | --- |
| **Erase all keyspaces at once** | The log and the files at a table's ends are shared, and a dropped keyspace no longer names its stores. The price is a rewrite of all data for one tenant's request. |
| Compact only one keyspace's ranges | Far cheaper at 400 GB per node. It needs the stores of its dropped tables, and the system stores of every shard in any case. |
| A key per tenant, which is discarded | Erases a whole tenant, also from backups, but not one row. It would cost every write an encryption. |

The time on a large node is not measured.
