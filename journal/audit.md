# Audit by reading

A review of the documented caveats, of assumptions about RocksDB, of tenant isolation and of the code's structure, by
someone who wrote none of it. Times are single runs on a machine with a load average above 200.

## Found and fixed

Release 0.1 has all of these faults. No fix changes stored or transmitted bytes.

| Fault | Before | After | Test |
| --- | --- | --- | --- |
| A scan omitted rows after a damaged block | 3 of 9 rows, status OK | `DataLoss` | `EngineSourceTest` |
| Catch-up and rebuild never finished at 400 KB/s (P2) | 20 MiB not converged after 1,049 simulated s | Converged within 105 s | `SlowLinkTest` |
| A batch repeated a large prepared statement (P8) | 1,000 entries took 8.7 s on the loop; 65,535 were allowed | Refused | `test_batch_cannot_multiply_a_large_prepared_statement` |
| A `SELECT` with costly selectors never yielded (P8) | 30 rows blocked the loop for 7.2 s | 0.6 s | `LetsOtherTasksRunBetweenExpensiveRows` |
| Another role's prepared id of `USE` or of a system table query confirmed a guess of its text (P8) | Executed, or `Unauthorized` | `Unprepared` | `test_prepared_id_does_not_confirm_a_guessed_text` |

A batch also compiled an uncached prepared id once per entry. That was found by reading and not measured.
`configuration.md` gave a wrong table quota and a wrong scope for the prepared statement quota.

### The RocksDB iterator

facebook/rocksdb#11782 describes it. With three files in level 1 and one changed byte in the middle file, Debian's 7.8.3
returned 3 of 9 keys and OK, in both directions. A compaction of the same files reported the corruption. Refused
nonblocking reads were already safe, because `NonblockingReadScope` records them itself.

| Option | Verdict |
| --- | --- |
| A newer RocksDB | Not in Debian 12. |
| `ignore_range_deletions` | Reports the error, but stores contain range deletions. |
| A second iterator with that option | Doubles the cost of scans. |
| Check each block's trailer in our file system wrapper during scans | Chosen. One more XXH3 per block that misses the block cache (cost not measured). It depends on table format 5 with `kXXH3`, which the options pin. |

### Slow bulk links

A request was repeated every 2 s or sooner, while its 2 MiB reply took 5 s. Each repetition queued another copy. Longer
fixed timeouts would delay recovery from lost requests, and a backoff factor would outlive the congestion. Instead a
loop postpones retries while large replies keep arriving late. Replies more than 15 s apart (under 140 KB/s) defeat it.
This was tested in the simulation only.

## Checked without a finding

- By reading: flush ordering without a WAL, the flush mark, the merge operator, background errors, and the order of
  syncs in the log, its control files and `replace_file`. These were compared with the known behavior of RocksDB and
  Linux, not line by line with their source.
- By reading: request framing, authorization of schema and role statements, schema listings, events and paging states.
- As a tenant, with raw frames: six kinds of input nested 50,000 to 1,000,000 deep were refused within 10 ms, and
  oversized results and intermediate values within 0.8 s.
- Module dependencies have no cycle, no file exceeds 600 lines, and the 40 largest duplicates are imports, constants and
  protobuf fields.

## Open

| Item | Why it remains |
| --- | --- |
| One result row can still block a loop: 200 products of 70,000-digit numbers took 0.26 s, and only the 128 MiB limit on intermediate values ends it. A batch at the new limit takes an estimated 1 s. | It needs a work budget within an expression. |
| The purge index keeps primary keys of rows with a TTL after `DROP TABLE`, until they expire. | No query reads them. The index is ordered by time, so removing them costs a seek per 10 s of expiry times in each shard, for every drop. It needs another key layout. |
| A hardware clock that stops briefly can misorder writes (P6). | The node cannot observe it without another round trip. It is a stated assumption. |
| The table quota can be exceeded by creates that are under way during a failover. | An exact count would serialize all creates of a keyspace. No data is affected. |
| At 400 KB/s, P2's 30 s cover about 12 MB per connection. | Bulk transfers use the host's TCP congestion control. |
| The delay of `Unprepared` can show that another tenant prepared a guessed statement. | Known ids cost a strong read of the role. Found by reading, not measured. |

Not reviewed: the drivers' source, backup, logged batches and the format 2 codec.
