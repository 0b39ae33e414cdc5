# Counters: one cell per increment, folded by the purge pass

## Problem

Counting by conditional write gave 2.8 increments per second on one key. The target was one round trip per increment, and 10,000 per second on one
counter from three regions. A hedged write is accepted by up to three origins, and must count once.

## Design

An increment is a collection element whose key is unique to its request, and the attribute's own cell is the total. That cell already covers the
elements up to its version, so `merge_records`, the mutation format and replication are unchanged.

**Invariant:** a total at version v is the sum of all undeleted increments up to v, whichever replica has folded it.

| Question | Choice | Rejected |
| --- | --- | --- |
| What identifies an increment? | Its version; with a request id, the clock reading and the id's hash | Timestamp and content: a retry and another client's increment have the same bytes. A total per origin counts hedges twice. |
| Who makes the key? | The coordinator, with the existing "set element" | A new operation that derives it from the version, as for lists. With the key in the mutation, two equal increments have different digests, and are never [joined](overload-recovery.md#joining). |
| A retry across a fold | Cannot occur: all attempts have one clock reading, which origins refuse once it is closed | The plan had a second check of the driver's timestamp at the origin. Timestamp epochs have made it unnecessary. Before the first epoch each node has its own constant, so request ids are refused. |
| When to fold? | At the purge horizon | At the replica's own closed timestamp, about 30 s earlier. That is correct for replication, but `recover` merges a fork only if neither side's purge horizon has passed what the other lacks. That check now covers totals too, so the planned rule for forked counter tables was not needed. |
| How does a replica know a counter? | The format byte of the store's name | A flag in the cell, whose bits are all taken. |
| The type | `bigint` with a flag | A kind of its own, which every numeric function would have to list. |

## How it meets the other mechanisms

| Mechanism | Rule |
| --- | --- |
| Late writes | An increment conflicts only with a delete. The replicas' recent writes treat increments as commuting, or each late one on a busy counter would need a search. |
| Seals and barriers | A voided or refused entry is repeated with the same key. Counter tables have no conditions, so a delayed increment reserves nothing. |
| Snapshots | The source may fold between two chunks of one row, and remove increments that the receiver has not got. Each later piece therefore repeats the total. The model of the plan had no pieces, and missed this. |
| Bounded purge steps | A step folds whole microseconds, because keys with request ids are not in version order within one. Its position follows from the stored total, and not from a cursor, which the repair of a damaged row between two steps would falsify. |
| Digests and backups | They see one total per counter, and never divide a row. |
| `import` | Refused. A value that is read from the source may or may not include an increment that both sides receive. |

## Read cost

Folding trails by 40 to 70 s, so a counter with 10,000 increments per second has up to 700,000 fragments.

| Option | Read of that counter |
| --- | --- |
| Visit every fragment | 71 to 91 ms, with about 250,000 unfolded. A hundred reads per second would take nine cores. |
| Fold at the replica's closed timestamp | Not built: about a third of that. |
| One fragment for many increments | Not built: every scan and removal of fragments would change. |
| **A local sum of every 66 ms** | 5 to 6 ms at the median |

The sums are derived data of one replica, and a missing one means a scan. A sum is used only if no tombstone or total reaches into its bucket, so the many
places that remove covered fragments need not maintain it. Only the fold must, before it purges the tombstone; a planted bug shows that.

## Measurements

Three nodes and the load generator shared three cores with other work, at load averages of 45 to 330, on the reference WAN. Each row has three runs at 10,000
requests per second on one counter. The last two rows alternated; the first of their pairs ran 20 minutes before the others.

| Workload of `loadgen` | Build | Failed requests | Median |
| --- | --- | --- | --- |
| `increment:hottest`, 70 s | With sums | None | 66 ms in east and west, 85 ms in europe |
| `counter:hottest` (1% reads), 60 s | Without sums | 38 to 45% | Most reads failed |
| The same, 120 s | With sums | 12 to 16% | Reads: 8 to 30 ms |
| The same, 120 s | With sums and fewer lookups | 0 to 2% | Reads: 5 to 6 ms |

No run had a wrong sum. The remaining failures were mostly `Overloaded`. A fold removes 30 s of increments at once, which takes about 2 s of CPU. On one
core per node the splits then lag, and each read visits the increments that await them. The last row's build no longer looks up a tombstone for each of
those, and its conflict searches skip the deleted keys below a total. Folding in smaller, more frequent steps was not tried.

## Checks

The `cql` simulation has counter tables with deletes, batches, truncations, retries and equal calls. It catches three planted bugs, and the model test of
three stores two more. The differential test found one difference, the name of a column that is cast from `counter` to `bigint`.

Of ScyllaDB's 12 cqlpy tests of counters that run without its REST API, 7 pass:

| Failures | Cause |
| --- | --- |
| 2 | `counter_as_blob` and `bigint_as_blob` accept each other's type here. ScyllaDB fails one of the two as well. |
| 2 | The text of an error |
| 1 | It expects `ConfigurationException` for adding another column to a counter table, and gets `Invalid`. |
