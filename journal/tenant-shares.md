# A share of the replicas for each tenant

[Admission](admission.md) counted a request's bytes at its coordinator. F51 to F55, K284 and K285 are all small requests that cause much work on a replica, whose
budgets and threads knew no tenants. The figures are single runs of a tester's scripts (a model), on five cores of a machine with a load average of 25 to 35. No speed was measured.

## Who has a share

| Option | Verdict |
| --- | --- |
| The table, which every message names | Rejected on paper: a tenant may have 10,000 tables, and so as many shares |
| The role in the revision guards | Rejected on paper: a superuser's tenants are keyspaces |
| **A hash of the tenant's name in reads, operations and reservations** | 8 bytes, and 13 more for a read without another extension. Release 0.6 ignores the fields, so no format is needed |

## Bytes

A `ByteBudget` of size L lets all tenants hold 1.5 L, and each twice what is still free. One tenant alone gets L as before, and n busy ones leave 1 / (2n + 1).

| Option | Verdict |
| --- | --- |
| A fixed share | Wastes the budget, or is filled by a few tenants |
| The coordinator's fallback budget, of which a tenant may use half | Two more busy tenants fill it |
| **A share of what is free** | Leaves room beside any number of tenants, and needs no count of them |

## Threads

The `FairTaskQueue` of the password checks now also feeds the read threads. A tenant has 4 of a loop's 20 threads. Each task that has blocked adds one, up to 16, and each millisecond of CPU time takes one away.

| Option | Verdict |
| --- | --- |
| A fixed number | Either too few for a cold table, or enough to take a core from the event loop |
| A lower priority for the threads | Rejected on paper: a busy loop would starve the light tenant's reads too |
| Replicas report each read's work, and the coordinator debits the tenant's credit | Not built. Credit is refilled as fast as the loop runs, so it does not limit other threads |
| **A limit that follows the tenant's waits and CPU time** | In F51, the other tenant's read of 1,000 rows took 5 ms instead of 0.9 s, together with the cheaper look-ups |

## Index look-ups

The rule is that one indexed read costs no more than one scanning read, and gets about as far.

- A fetch by key counts as eight rows toward the read's limit, and an entry as half a row.
- After 16 fetches, and again after each 128, a probe counts the rows between them. With at most eight rows for each, the read scans 256 rows, and twice as many after each further such probe.
- A round of 256 reads shares the limit that the 64 reads of a scan's round have.

Counted in scanned rows, a query for a term that all 30,000 rows have costs under 1.25 scans, and one for a term of every hundredth row under an eighth.
**The worst case is a range with nearly 8,192 entries in a shard: 2.6 scans**, because each page sorts them again. The first guess was two.
A merge join, which steps to the next candidate instead of fetching it, was rejected on paper: it still parses an entry for each row, at about four times a scan's cost.

## Index entries

The coordinator estimates a write's entries, and counts them as its size: for the running requests, the write window and the pacing. That alone left 2 failures of 1,587 in F53, because a burst
starts before the store reports pressure. In a large cluster, the coordinator does not see the replica's pressure at all.

| Option | Verdict |
| --- | --- |
| Let a table's allowance pass an origin with full buffers | Built later, with a reserve for the followers (K1545). It does not suffice here: the writes in flight multiply beyond any reserve |
| Refuse amplified writes at the origin | Rejected on paper: an index would fail writes that succeed without it |
| Build the shard's index again, as after a very large write | Hours of scanning for a large table, after one burst |
| **Above a pressure of 0.8, leave the entries to a backfill of just those rows** | No failure of 1,916. It applies only where the entries exceed 8 KiB plus eight times the write |

## Everything that tenants share

"Load" means that a heavy tenant ran for 10 s or more beside a light one with reads, scans, writes, logged batches, list edits and conditional writes, on three nodes of one core each.

| Resource | Share | Bound of one step | Checked by |
| --- | --- | --- | --- |
| The coordinator's loop, queues, workers and [memory budgets](../docs/memory.md) | [By tenant](fair-scheduling.md) | A quantum | Load: batches of 3 and 1,000 partitions, `IN` of 5,000 keys, look-ups (K1542) |
| Read and scan threads | By tenant | 10,000 rows, 40 MB, or 2 s within a row | Load: F51, F52, K284, K285 |
| Permits for large reads | Through the threads | The same (K1543) | Load: small cells of rows of 1 MB |
| Reads that wait for replication | `ByteBudget`; by partition for those that wait for the clock | | Load: `IN` at `QUORUM`; the budget was not seen to fill |
| Proposers' operations and rows, acceptors' decisions | `ByteBudget` | 128 operations, 1 MiB | Load: F55, `SERIAL` reads |
| Reservations | `ByteBudget` | | Load: F54, edits of 200 partitions |
| Barriers and claims | **None.** When full, the oldest cover their whole shard, which refuses only slower writes | | The same loads |
| Conflict searches | Tables take turns, also for the scan threads | 256 KiB | Load: range deletions of one partition (K1546) |
| An origin's pending writes | An allowance for each table | | [Earlier](overload-amplifiers.md#another-tenant-beside-a-hot-shard) |
| Write buffers | Pacing by tenant at the coordinator; deferred index entries; then each table's allowance | A write | Load: F53, a hot counter row (K1545). **Writes of 10 MB still fill them (K1550)** |
| The writer thread | **None**: a shard's writes are stored in order | A buffer, or a split of one row | Load: range deletions of one partition, a hot counter row |
| Index passes | Tables take turns | 64 KiB of rows | Load: F51 |
| The number of indexes | `ByteBudget`, by keyspace | | A unit test (K1544) |
| Links between nodes, and the log | **None** | A message | |
