# Point-in-time restore

## Problem

With 4,000 tenants a wrong `DELETE` or `TRUNCATE` is routine, and the only remedy was the last full backup, which a rolling restart breaks (K39).
The [manual](../docs/point-in-time-restore.md) and the [format](../docs/formats/archive.md) describe the result. This entry has the choices. Except where a
figure is given, an option was rejected by reasoning.

## Where the history lives

| Option | Result |
| --- | --- |
| Ship the replication logs | A replica that catches up by a snapshot has no log of those writes |
| One store per keyspace, keyed by table and version | Suits a change feed, but an archiver of 4,000 keyspaces then needs a million seeks per round, and each store a lifecycle of its own |
| **One store, keyed by version** | One range scan per shard and round, and appends at the end of the key range. `--keyspace` reads the history of all, and a change feed will need another key or a filter |

The copy is made in `JournaledStore`, not in the row store. The history store thus gets its journal entry like any table, and the scratch store of a restore
does not copy the mutations again.

## The base copy needs no snapshot

Every record that changes during the copy has its write in the history, and merging is idempotent. So the copy reads any replica, page by page, and
survives restarts. The price is that no time before the copy's end can be restored.

The first design skipped every replayed cell up to each shard's purge horizon. That is needless for ordinary writes: a tombstone above a replayed
cell is in the history too. It matters only for `USING TIMESTAMP`, whose cells can precede the history. So the copy waits for 10 s more of closed
timestamps, and the replay omits such cells from the writes of those 10 s. A backfill table takes cells of any age, so a copy is repeated if such a table
is released during it.

## Schemas

| Option | Result |
| --- | --- |
| Only poll the schemas | Misses a table that is created and dropped between two rounds, and the time of the first of two truncations |
| Save the descriptors before the removal is decided | Leaves notices of cancelled removals, which the archiver cannot tell from real ones |
| **Save them between the decision and its last step** | The notice has the final removal time, and replicas repeat the step until it succeeds. The last step reads the keyspace anyway, so other keyspaces pay nothing |

Two orders within a round looked right and were not. Reading the history before the schemas misses a table that is dropped between the two, since its
notice is not closed yet. Reading the schemas only before the history misses that a late write, planned after the history was turned off, can have a
version before that read. A round therefore reads them on both sides.

`ALTER KEYSPACE` can time out before its revision floor is complete. So the archiver enforces that floor itself, and starts 4 s later.

## Checks

The simulation samples replicas beside faults. Their history up to the closed timestamp must never change, replaying it must give each table's digest,
and every fenced store needs a notice. The archiver runs against a store in virtual time, and against real nodes that are killed, wiped and cut off.

The simulation's first find was at the merge with `USING TIMESTAMP`: its marker and the history's tag each expected to be a mutation's first operation, so
such writes had no history (10 of 39 seeds). One function now parses that prefix.

A tester then found [K784](bug-K784-restore-lacks-fenced-batch-part.md), [K785](bug-K785-restore-lacks-superseded-batch-part.md) and
[K787](bug-K787-restore-has-dropped-table.md). The first two share a wrong assumption: that every write which takes effect is logged.

One case of that kind is suspected from reading, and was not reproduced. A logged batch races a `TRUNCATE`, so that one part belongs to the table's next generation. Its
coordinator fails, and a second removal precedes its recovery. The part then stays under the old generation, and a restore to a time between the two removals lacks it.

## Cost

[Performance](../docs/performance.md#release-06-against-05) has the figures. The restore misses its target sevenfold, and has not been profiled. With and without a history, the write p99 over
all regions was 101 to 125 ms and 88 to 108 ms, so "no added latency" is not shown. One run on three nodes of a loaded machine, at 10,000 updates per second, cost 55% more CPU.
Of three more runs of an earlier commit, two gave the same picture, and one ended with a single refused late write.
