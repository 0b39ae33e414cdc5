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

A tester then found [K784](bugs/K784-restore-lacks-fenced-batch-part.md), [K785](bugs/K785-restore-lacks-superseded-batch-part.md) and
[K787](bugs/K787-restore-has-dropped-table.md). The first two share a wrong assumption: that every write which takes effect is logged.

So does [K930](bugs/K930-restore-tears-batch-between-truncations.md), which was found by reading.
[K950](bugs/K950-restore-lacks-undecided-generation.md) is a third wrong order within a round.

## Cost

[The runs of that time](release-0.4-and-0.5-figures.md#release-06-before-its-optimized-build) have the figures. The restore misses its target, for the reasons below. With and without a history, the write p99 over
all regions was 101 to 125 ms and 88 to 108 ms, so "no added latency" is not shown. One run on three nodes of a loaded machine, at 10,000 updates per second, cost 55% more CPU.
Of three more runs of an earlier commit, two gave the same picture, and one ended with a single refused late write.

## Restore speed

The target of 500,000 rows/s allows 2 µs of elapsed time per row. These single runs restored 500,000 rows of 240 bytes into nine nodes on the reference WAN. The
32 cores had a load average of 180, so only the CPU times are reliable.

| Stage | CPU per row | Limit |
| --- | --- | --- |
| Replay into the scratch store, merge, write and verify the files | 10.6 µs in the command: 55% in its own threads, 15% in the store's loop, 10% in its writer, 20% in flushes and compactions. No function has over 5% | The loop and the reading of segments take turns, so the replay alone exceeds the budget |
| Write the rows | 38 to 54 µs on all nodes together | 16 shards × 512 writes in flight ÷ 62 ms = 132,000 rows/s. The target needs 19 to 27 cores |

The stages run one after the other, because no row may be written before every object has been checked.

| Change | Result |
| --- | --- |
| **16 shards in flight for each node of a region** | The limit of the writes becomes 396,000 rows/s on nine nodes. With 64 instead of 16 shards, the whole restore took 13.2 instead of 15.0 s |
| Eight readers and four loops in the scratch store | 7.5 and 8.0 s against 8.2 and 8.0 s, with twice the memory. Dropped; an idle machine might show a gain |

The target needs segments that are sorted by shard, so that each shard is merged in memory and written while others are read, and entries that hold several partitions.
Neither was built.
