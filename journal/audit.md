# Audit by reading

A review of the documented caveats, of assumptions about RocksDB, of tenant isolation and of the code's structure, by
someone who wrote none of it. Times are single runs on a machine with a load average above 200.

## First pass: found and fixed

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

### Checked without a finding

- By reading: flush ordering without a WAL, the flush mark, the merge operator, background errors, and the order of
  syncs in the log, its control files and `replace_file`. These were compared with the known behavior of RocksDB and
  Linux, not line by line with their source.
- By reading: request framing, authorization of schema and role statements, schema listings, events and paging states.
- As a tenant, with raw frames: six kinds of input nested 50,000 to 1,000,000 deep were refused within 10 ms, and
  oversized results and intermediate values within 0.8 s.
- Module dependencies have no cycle, no file exceeds 600 lines, and the 40 largest duplicates are imports, constants and
  protobuf fields.

## Second pass: found and fixed

It reread every caveat in the docs, audited backup, logged batches and the format 2 codec, and reviewed the changes for release
0.3. Release 0.2 has all of these faults but the last.

| Fault | Fix | Test |
| --- | --- | --- |
| A backup held part of a logged batch, or of a write to a partition above 8 MiB | A snapshot, completed from the intents: [backup.md](backup.md) | `test_backup_holds_each_batch_entirely_or_not_at_all`, `test_large_partition_is_copied_as_of_one_instant` |
| One tenant's row above 90 MiB failed every backup of the cluster | Rows are split across blocks | `SplitsRowsAcrossBlocksWhileCellsExpire` |
| A clock stop of 60 to 90 ms misordered writes (P6): 12 of 45 simulated cases | Suspect writes wait for new samples: [version-clock.md](version-clock.md) | `ShortStopOfHardwareClockMisordersNoWrite` |
| The first page could be empty, so Python's `one()` and gocql's `Scan` reported no row | It waits for a row: [select-paging.md](select-paging.md) | `EndsPageEarlyInLongRunOfTombstonesExceptBeforeTheFirstRow` |
| The Python and Node.js drivers resend a batch after the write type `BATCH_LOG`, so it could apply twice | The type is `SIMPLE` | `MapsLoggedBatchOutcomesToErrors` |
| After all nodes had run on empty directories, one that returned to its own could be rebuilt empty and delete it | That data is never deleted | `test_data_survives_a_start_of_all_nodes_on_empty_directories` |
| The purge index kept primary keys after `DROP TABLE` | A sweep: [tombstone-purging.md](tombstone-purging.md) | `IndexSweepTest` |
| All witnesses of a disk were in other regions (P7) | Two neighbors too: [replication-rebuild-and-moves.md](replication-rebuild-and-moves.md) | `test_neighbor_exposes_an_old_disk_whose_replica_peers_cannot` |
| Against the v4 specification, a value length below -2 was bound as null, and the tracing flag failed requests that must ignore it | Refused; ignored | `test_native_protocol.py` |
| `local kill` took a process that was being reaped (state `X`) for a running one, and failed | Such a process has exited | `StaysExitedWhileItIsReaped` |
| A table file that a rebuild ingested could appear in a backup's older snapshot | It gets a sequence while a shard is pinned | `PinnedShardDoesNotSeeLaterCommit` |

The empty page and `BATCH_LOG` are legal in the protocol. Both came to light only in the drivers' source.
The deletion after a second founding was found by reading: in three runs of the unfixed binary the empty replicas yielded
first, which deletes nothing.

### Checked without a finding

- **RocksDB.** The bug fixes in its `HISTORY.md` after 7.8.3, filtered for loss, wrong results, ingestion and range deletions.
  The iterator fault above applies. The level 0 misordering after an ingestion (#10922) needs a compaction within level 0 that
  passes a memtable, which 7.8.3's guard excludes for leveled compaction. That was read in the source, not tested.
- **Linux,** from known behavior: `O_DIRECT` with `O_DSYNC` into preallocated extents, whole-block groups, the rewrite after a
  failed sync, directory syncs, and the in-place write of a file below one sector.
- **Logged batches,** by reading: commit and abort against closed timestamps, purging, fences and late parts.
- **The format 2 codec,** by reading: buffer bounds, wrap-around of attribute ids and clock differences, and LZ4 limits.
- **Backup and restore over TLS** with a token, and between releases 0.2 and 0.3 in both directions. Both are tests now.
- **Input files.** 72 variants of the configuration, the three PEM files and the token (line ends, byte order marks, encodings)
  were read correctly or refused with the file's name and the cause.
- **Structure.** No include points against the module order, no file exceeds 450 lines, and only four functions in `src/` have no
  caller but tests.

### Test runs

| Run | Commit | Result |
| --- | --- | --- |
| C++ and fuzz tests with AddressSanitizer and UBSan | 51af246 | 18 of 18 passed |
| C++ tests with ThreadSanitizer | Earlier in 0.3 | 16 of 18 passed. The single-threaded `simulation_test` and `simulation_seeds` were stopped unfinished. |
| 56 cluster tests on that binary | The same | No race in a node. One write timed out, and one test was newer than the binary. |
| C++ and cluster tests on 2 cores | 51af246 | 18 of 18 and 321 of 321 passed; the cluster tests took 33 minutes |
| `make run` on a new Debian 12 root file system, as an ordinary user | 4790c14 | Passed |
| `make test` there, in parts | 0cdc485, dce0797 | 18 of 18 and 314 of 317 passed. The three failed tests pass at 4790c14. |

The clean system exposed four faults, all fixed: Go code that needed more than Debian's Go 1.19 (`make lint` now checks this),
the missing `chromium-sandbox` package, the `local kill` race, and a race in a test of `verify`.

## Open

| Item | Why it remains |
| --- | --- |
| A clock stop that exceeds the uncertainty by less than the jitter, or a tenth of it, can still misorder two writes that are that close. | It cannot be told from a change of the network's delays. |
| An old disk votes if every witness of its progress is unreachable or has restarted. Three nodes have no neighbors. | Waiting for both peers would make a second restart an outage. |
| The index entry of a deleted row with a TTL stays until the expiry. | The delete does not know the row's expiry time without a read. |
| A backup fails if all replicas of a shard restart before it is copied. | Snapshots are in memory. |
| Without the kernel module `tcp_bbr`, packet loss limits catch-up to about 400 KB/s per connection. | The node logs a warning; see [catch-up-backlogs.md](catch-up-backlogs.md). |
| The systemd unit has never been started. | The test machines run no systemd. |

The first pass's costly rows, table quota and delay of `Unprepared` are closed; see [costly-statements.md](costly-statements.md),
[catalog-agreement.md](catalog-agreement.md) and [prepared-statement-ids.md](prepared-statement-ids.md).
