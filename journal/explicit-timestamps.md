# USING TIMESTAMP: purging waits, and origins check nothing

## Problem

JanusGraph, Spark's `writeTime` and every migration tool that keeps write times failed on the clause. Tombstones are purged within a minute, without a grace
period, because no write can arrive below the closed timestamp. A backdated cell can, and would undo a purged delete.

**Invariant:** no store receives a cell below a tombstone that it may have purged.

## Design

The mutation keeps its fresh version, which closure, seals, barriers, generations, backups, TTLs and list keys use. One new operation gives its cells another.
A value above that version is refused, so an ordinary write still beats every write that was acknowledged before it.

### Recent values

| Option | Verdict |
| --- | --- |
| Origins check the lowest value against their closed timestamp, and batch intents hold closure below it (the plan) | An abort needs the shard that lacks an intent to close up to that intent's time, so the intent must be keyed by the lowest value. The batch's id then differs from its parts' version, on which backups, barriers and the redirection after a `TRUNCATE` rely. |
| A fixed margin for all intents | Two incomplete batches could each keep the other from being aborted. |
| The lowest value as the mutation's version | Reads and late writes take that version for an upper bound of the cells. |
| **Purge 10 s behind the horizon; the coordinator refuses older values** | No change in origins or batches, and the answer depends on the request alone. |

The price is paid by all tables: tombstones and expired cells stay, and counters remain unfolded, for 10 s longer than the earlier 30 to 60 s. A shard that becomes
idle publishes one more closed timestamp.

### Old values

| Question | Choice | Rejected |
| --- | --- | --- |
| How does a replica know the mode? | The format byte of the store's name | The import's hold (the plan), which `CREATE` and each `TRUNCATE` would have to write to 256 shards before the first delete. |
| What proves that no old value follows the end of the mode? | A lease: a coordinator sends one only within 10 s of a strong read of the descriptor, and purging starts 30 s after the end | A revision floor and a wait (the plan). An origin that lags has no floor, and a stale write is merged even when it is reported as fenced. |
| The purge index meanwhile | Its entries are dropped, and one scan restores them | Postponing them, as the import does. A table may stay in the mode for years, and its entries have no age to back off by. |
| A restored table | Is ordinary | Keeping the mode. A backup has no tombstones, and its cells get new versions, so a continued backfill would undo deletes and lose to older data. |

### Ties

The plan gave all explicit changes the lowest version of their microsecond. `DELETE ... USING TIMESTAMP <writetime>` would then have spared the ordinary write
that it names, so tombstones get the highest.

An update of a list by index moves an assigned element to another key. Below the element's version, the deletion would fail and the addition succeed, so such
edits are refused.

### What the cells no longer show

[K782](bugs/K782-delayed-removal-misses-explicit-timestamp.md): a delayed `TRUNCATE` looked for later writes in the cells' versions.
[K763](bugs/K763-late-append-beside-explicit-timestamp.md): so did a late append.

### A descriptor can go back

[K783](bugs/K783-recovery-restores-backfill-mode.md): the lease assumes that the mode never returns, which a lossy recovery broke.
[K931](bugs/K931-recovery-continues-in-wrong-store-format.md): a recovery also assumed that a `TRUNCATE` keeps the format in the store's name.

### Two scales

An ordinary write is stored at its timestamp plus the version lead, and an explicit one at its bare value
([K1123](bugs/K1123-explicit-timestamp-loses-to-own-write.md), [K1230](bugs/K1230-explicit-timestamp-loses-to-pending-write.md), [K1231](bugs/K1231-mixed-batch-loses-explicit-write.md)). A value that is within the lead
below a stored `WRITETIME` is ambiguous: from a client's clock it should win, and from an older `WRITETIME` it must lose. These options were only worked through on paper.

| Option | Verdict |
| --- | --- |
| Add the lead to explicit values | `WRITETIME` no longer returns the value, and `DELETE ... USING TIMESTAMP <writetime>` deletes the following 30 ms too. |
| Also subtract it in `WRITETIME` | Changes the meaning of stored cells, and release 0.6 would answer differently. The lead of an old cell is not stored. |
| Add it only to values near the request's timestamp, or only to deletes | A fresh `WRITETIME + 1` is as near. JanusGraph deletes at a value and inserts 1 µs above it. |
| Search for conflicts in that interval, and refuse | A read for each recent value, no right result, and it refuses `WRITETIME - 1`, which must lose silently. |
| Acknowledge 10 ms later, the permitted clock error | Costs 10 ms between close regions, and fails beyond that error. |
| **Acknowledge no earlier than the lead after the arrival** | The client stamped before the arrival, so its clock has passed the version, whatever its error. No format changes, and the round trip of the reference WAN is longer. |

Within one batch there is no acknowledgement to wait for. Lowering the ordinary statement to the bare timestamp would give Cassandra's result, but that delete would
miss the ordinary writes of the preceding 30 ms, which may still be in flight through other nodes. Raising the explicit one changes its `WRITETIME`. So the batch is
refused, but only if the two write the same cells: it then never had the intended result.

A write that is still in flight remains. Its connection could detect the case, but drivers spread requests over connections, and a retry would get past the refusal.

## Checks

The `cql` simulation orders such writes by their values, and pauses until their tombstones can be purged. It catches a planted purge in backfill
mode. None of 600 seeds catches purging without the delay, which needs a write that is delayed for seconds, so `PurgeDelayTest` scripts it. The differential test
gives every write one of six neighboring timestamps, and found no difference in the data.

JanusGraph 1.1.0 at its defaults uses recent values, and works on ordinary tables. Spark's `writetime` option with a past value needs the table option.

Of ScyllaDB's 19 cqlpy tests of timestamps that also apply to Cassandra, 8 pass as they are, and 16 with the table option added to each `CREATE TABLE`. The others
write negative values (2) or future ones (1).
