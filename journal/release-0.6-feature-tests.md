# Tests aimed at the features of release 0.6

A model tester who wrote none of the code read each new mechanism, and aimed stock-driver scripts at the places where two features meet. The scripts are not
committed; the fixed bugs have tests of their own. All runs used real processes on three shared cores, at load averages of 60 to 300, so they measure no speed.

## Findings

| Bug | Features that met | State |
| --- | --- | --- |
| [K975](bugs/K975-restore-through-previous-release.md): increments are acknowledged and lost | Counters, restore, upgrade | Fixed |
| [K979](bugs/K979-size-from-one-sample.md): `stored_bytes` is wrong by a factor of 70 | Usage, compression | Fixed |
| [K980](bugs/K980-feed-enabling-lost-in-recovery.md): a window lacks changes | Change feed, `recover` | Fixed |
| [K977](bugs/K977-stale-quota-verdict.md): `Invalid` after a quota has ended | Storage quota, partition | Fixed |
| [K978](bugs/K978-restored-ledger-undercounts.md): requests are not counted | Usage, old disk | Fixed |
| [K976](bugs/K976-absent-node-stalls-archive.md): the archiver stalls | Archive, `recover` | Open |

Each fix was confirmed with its original script on `496aab47`. There, 40.2 MB of incompressible 10 KB rows are estimated as 32.7 MB, which is 19% low.
The probable cause is that a sample of four such rows is charged the file bytes of five.

All six came from scripts that aimed at one combination. The randomized runs found none.

## Randomized runs

The faults were kills, pauses, full, one-way and pairwise partitions, jitter, link resets, and in some runs wiped disks and added nodes. "Close" regions are 2 to 12 ms apart.

| Check | Commit and network | Size | Violations |
| --- | --- | --- | --- |
| Single-writer partitions with indexes, counters, `USING TIMESTAMP`, conditions, lists and batches equal a model: in reads at every level, and after a backup, an export and restores at random times | The start of the work: `reference`, `lossy`, close | 25,000 writes, 14 restores | None; see below |
| The same beside repeated `erase`, and after a kill of all nodes | `9a037d98`: `reference` | 2,700 writes, 2 erasures | None |
| Indexed and unindexed twin tables answer alike, for 13 types with truncated, empty and equal terms | The start: `none` | 2,860 queries, of which 1,532 were refused alike | None |
| Split counter rows and a large indexed map, through folds, rebuilds and base copies | `a8007a65`: `none` | 267,000 increments, 8 restores | None |
| Three regions write one row with plain, late, repeated, batched and conditional writes; reads meet P5 and P10, also without the home replica | `885b4bf5`: `reference`, `lossy`, close | 55,000 reads | None |
| Each schema or role statement is in effect at once on any node, and restores between them are exact | The start: `reference`. `496aab47`: close | 950 rounds, 24 restores; 18 other times were refused | None |
| Contended compare-and-set loops; a `SERIAL` read settles each unanswered write | Just before `84cd6cf4`: `reference`. `496aab47`: `lossy` | 7,600 writes | None |
| Replaying a feed yields its table, for 16 clustering types in both orders, and each write appears once | Just before `f8796766`: `none`, `reference`. `496aab47`: close | 21,000 statements | None; see below |
| Under overload, refused writes have no effect, and a connection's writes keep their order | `ddda4a54`: `reference`, `none` | 330,000 writes, with about 240,000 refused attempts | None |

The first run with close regions reported seven stale reads. They were errors of the script, which expected local reads to show the writes of other nodes and regions. The later runs used a corrected script.

With close regions, eight acknowledged writes of contended rows were not in the feed, and each replay still equaled its table. Seven had recorded times: each took over 120 ms,
and a write that started later had replaced all its cells meanwhile. That is the case of a late write that the feed's manual documented.

## Scripted cases that held

| Area | Cases |
| --- | --- |
| `recover` | Counters, indexes and a backfill table after a merge of forked copies, and restores of the archive afterwards |
| `import` | Indexes of the target; a counter column against a `bigint` is refused |
| Tenants | Index listings and statements, log tables, a re-created keyspace's feed, traces and `system_views.clients` show nothing of another tenant |
| Storage quota | No refused plain, conditional or batched write had an effect, in ten changes of the verdict under load |
| Change feed | Changes of 7 MB or 20,000 rows with 16 readers at 256 MiB; a prepared `SELECT *` across `ALTER`; a table of release 0.5 with a log table's name |
| S3 | Objects of another backup under the same key; wrong keys; occupied prefixes; a paused archiver whose delayed `PUT` follows its successor's |
| `erase` | 26 kinds of removed data, among them large rows, Paxos state, dropped indexes and range bounds, are in no file but the `MANIFEST` |
| Tracing | 3,000 traced frames, a sixth of them corrupted; tracing before the login; a dropped role |
| Status page | A slow disk, a hot partition, a costly statement and a throttled tenant among 45 nodes were each named from one load of the page |

An imported cell has a write time of 1970. A later `USING TIMESTAMP` write therefore replaces it even if the source's cell was newer. `import compare` reports that.

## Sanitizers

With AddressSanitizer and UndefinedBehaviorSanitizer on `382c5741`, 259 of about 285 selected cluster tests passed without a report, and a time limit ended the rest. Leak detection was off.

**No sanitizer ran on any later commit**, so none has seen the change feed, S3, usage, tracing, `erase` or the shorter reads and statements. Neither did the unit tests run with one, nor ThreadSanitizer.
The one build took an hour on the shared machine. A build that instrumented only the changed files hung at its start in an Abseil B-tree, whose layout depends on `__SANITIZE_ADDRESS__`.

## Not run

- DNS names were only read, and no script ran on the build with profile-guided optimization.
- Spring Data's `@Indexed`, JanusGraph, Spark and Temporal's schema were not repeated; see [indexes](secondary-indexes.md) and [explicit timestamps](explicit-timestamps.md).
