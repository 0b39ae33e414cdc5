# Review of the changes to fault tests

## Release 0.6

The reviewer is a model that wrote none of the changes. It read the diff from `5feb0ee` to `5a01421` of `tests/{fault,audit,simulation,upgrade,regression,support}`
and `bench/loadgen`. It built nothing and ran no test, so each verdict rests on reading.

After the review, other models restored rows 3, 4, 10, 11, 15 and 16. A second reviewer then found seven more weaker checks, rows 19 to 25.
A third model, which wrote none of the weakening changes, restored the rest as [the outcomes](#outcomes) say. Its changes have had no second reader.

A fault test may not be loosened to pass. A wrong test, or one of withdrawn behavior, needs a successor that is as strict, and a non-strict
expected failure needs a deterministic test. Rows 1 to 7 break that rule most clearly.

### The burst on one row

`test_burst_on_one_row_ends_with_its_last_acknowledged_write` failed once in CI, whose output is lost, and in none of 148 repetitions. It accepted only
the refusal of a late write. With the nodes stopped at random for 0.4 to 1.2 s, 75 runs had no wrong final value, but got `Unavailable`, `Overloaded` and
a `WriteTimeout` with an effect, all as documented. So it probably depended on the machine never stalling. Two tests replace it:

| Test | Errors | Final value |
| --- | --- | --- |
| `tests/simulation/cql/burst_test.cc`, where no node stalls | None; only the refusal of a late write if the client stalls | The last acknowledged one |
| The cluster test | Also those of a stalled node | That, or a later one whose `WriteTimeout` does not say "not executed" |

### Weaker than before

| | Check | What is weaker | Why it changed | How to restore it |
| --- | --- | --- | --- | --- |
| 1 | `test_roll.py`, `test_rolling_upgrade.py`, `rolls.py` | The workload changed. The load generator sends no write timestamps, and the stock driver sends none during the upgrade from 0.5, only during the rollback. So no test requires that an upgrade fails no request of a driver at its defaults. In `test_rolling_upgrade.py` that was a mandatory check of the appends. The cycle tests still check the data with timestamps, but permit failures. | To remove the non-strict marks of K133 and K271 | Send timestamps throughout, with one writer per cell, which avoids K133. K271 is marked as fixed but remains between two nodes of 0.5: give that a strict test, and exempt only those coordinators, as before. |
| 2 | `test_batch_recovery.py`, `test_batch_recovery_congestion.py` | `isolate_batches` requires only one logged intent. By the author's count, about 7 of 200 batches reach their intents in `test_writes_succeed_after_batch_recovery_on_narrow_links`. The tests with 300 and 100 batches check no count either. They can pass without the recovery load that they exist for. | A partition now fails a batch's reservation, before its intent | Assert the number of pending intents, as `test_late_batch_intents.py` does, and send batches until it is reached. Show that the tests fail without the limit on recoveries. |
| 3 | `test_logged_batch_that_a_read_returned_is_not_refused_after_drop` | It passes on any one `WriteTimeout`, which the new delay of 300 ms may cause without the `DROP`. No control was run. The WAN and the 150 batches that followed the start of the `DROP` are gone. | No batch was in flight at the fence any more | Read the keys, and require that no batch with a visible row gets `Invalid`. Require that the same batches succeed without the `DROP`. |
| 4 | `test_clock_offsets.py`, `test_short_wall_clock_step.py` | The retries last 60 s instead of 2.4 s after a step of 10 s, and 30 s instead of 2.4 s after one of 3 s. Any error is accepted meanwhile. | The next epoch waits until the clocks have made up the step | That explains a limit of the step plus the agreement, not 6 or 10 times the step. Assert that limit, the refusal's text, and that a refused write has no effect. |
| 5 | `merge_or_export`, in seven recovery files | Either outcome passes, for any reason of freezing. A `recover` that merges none of these copies passes. The lost rows are still required. `test_lost_removal_keeps_returning_copy` and `test_bad_block_in_only_copy_does_not_block_its_shard` restore no image, which is the helper's stated reason. `test_accepted_loss_deletes_no_row_of_other_copy` ignores the outcome. | After a recovery from an image, a purge depends on elapsed time | Force the purge or prevent it, and assert one outcome per test. At least require the reason "purged tombstones". |
| 6 | `schema_accident` scenario | A frozen copy is discarded without an export, and its rows are not checked. Before, every seed required them. A merge is required only without lost statements, damage, an image or a replaced disk. | Forked catalogs are not merged | Read the frozen copy before the discard, and require the lost rows in it. |
| 7 | `driver_scenario.cc` | In format 4 with node faults, writes are ordered only if 3 s apart, instead of 60 ms plus the clock's uncertainty. Unsteady clocks are no longer exempt. | Each node measures its own constant until the first epoch | Derive the tolerance from the change of that constant in the run. |
| 8 | `FaultInjector::discard_returning_copy` | After a recovery without loss, the simulated operator discards that node's copy whenever it is `conflicting`, for the rest of the run and whatever the cause. A copy that wrongly fails to rejoin is no longer reported. The workloads still detect a lost acknowledged write. | K390 | Discard once, and only a copy that holds an unconfirmed entry from before that recovery. |
| 9 | `accident` scenario | No check limits which copies are frozen, and a key in an export counts as kept. The ledger reads the copy and its log itself, not through the export's code. | Exports replace merges | Require a cause for each frozen copy, and call the export's code. |
| 10 | `test_golden_data.py` | Release 0.5 now performs each start, so 0.6 never starts long after the last write. That case also runs only for the data of 0.1. | Old formats go through 0.5 | Start 0.6 at the current time, directly on the data of 0.5. |
| 11 | `test_spilling_in_sandbox.py` (K121, `3f5ea03`) | Deleted. Its check of the returned values was mandatory, and no test now runs a node without `userfaultfd`. The successor counts mapped pages and reads one byte. | Non-strict mark | Restore the test without the memory limit. |
| 12 | K30, K123 (`3f5ea03`); K114, K219, K284, K285, K304 | The successors are in-process tests, mostly of the presumed cause. They can change their result while the outage remains. The cluster tests of the availability of large writes under packet loss, of speculation near the CPU limit, and of contended conditional writes beside a paused proposer are gone. `SerialStallTest` exempts the first 3 s. | Non-strict marks | Restore each cluster test with its fix. For K114, restore it now, with the limit of 3 s. |
| 13 | `test_late_batch_during_column_addition.py` (K269) | Its trigger, the paced search, is gone. It passes if no late batch is acknowledged, and `assert batches` counts only those that were sent. | Release 0.3 is no peer | Script the fence of a late batch in the simulation, and plant the bug. |
| 14 | `test_fast_or_drifting_clock_causes_no_error` | 8 writes instead of 40, so the slow clock loses 0.8 ms instead of 4 ms. | Not stated | Use 40 writes for the drifting clocks. |
| 15 | `test_log_cap_with_pending_entry.py`, `test_prepared_type_hint.py`, `test_recover_completion.py` | They lost their case in format 4, which 0.6 still runs. | Removed together with formats 2 and 3 | Run them in `OLD_FORMAT` too. |
| 16 | `test_delete_of_lagging_client.py` (K295) | It asserts the undone delete as the expected result, without a partition or a mark, although the bug is open. | δ is now the difference of the clients' clocks | Restore the partition with a strict mark, or close the bug. |
| 17 | `test_planted_format_bugs.py` | The mutant activates format 5 at its start, which the release check refuses. The old one wrote new bytes without the gate, which only the scenario could detect. | Format 3 is never inactive | Remove the gate of one feature of format 5. |
| 18 | Cases beside the previous release | Deleted, although they apply to 0.5 too: a foreign directory, a damaged entry that a peer is syncing (K12), and the detection of an old copy of a rebuilt disk after a rollback (K48). K159 has only a test of its flag's decoding. | They used the binaries of 0.3 and 0.4 | Run the first three with 0.5. For K159, damage the golden data of 0.4. |

### Outcomes

| | Check | Outcome |
| --- | --- | --- |
| 2 | Recovery of batches | **The load is restored**, in format 4 only. Node 0 runs 0.5, which has no reservations, until it has logged the intents, and 0.6 recovers them. The tests require 8,000 of 9,127 small intents, or 700 large ones, of which the pending windows hold about 850, and as many recovered rows. **They are not shown to detect K241:** the tests with 200 and 300 batches each passed one run without the window of `PacedShardClient`. The limits of `IntentResolver` were not removed. |
| 5 | `merge_or_export` | **Tightened.** A freeze needs a purge horizon above the time up to which the shard's copies are complete, by the nodes' reports. `test_accepted_loss_deletes_no_row_of_other_copy` forces the purge and requires the export. The other nine cases cannot prevent it, since no option delays a flush. |
| 6 | `schema_accident` | **Restored.** The frozen copies must hold exactly the lost rows, and the lost rows of the other shards must be readable. |
| 7 | `driver_scenario.cc`, format 4 | **Restored.** The tolerance is the decrease of the measured constant between the two attempts, usually zero, and at most 3 s. Below that, the measurement itself is not checked. |
| 8 | `discard_returning_copy` | **Restored.** Only a copy from before that recovery is discarded, and only if it has logged an entry that the kept copies had not. |
| 9 | `accident` | **Partly.** A frozen copy needs the same cause as in row 5, and any other reason fails. The ledger still reads the copy itself, because the export opens a RocksDB directory, which the simulation lacks. |
| 12 | K114 and other open bugs | **K114 is restored**: every write that starts over 3 s after the pause must succeed. The other bugs are open, so their cluster tests would again fail by chance. Each must return with its fix. |
| 13 | K269 | **Restored.** `LateBatchTest` sends a fence at 40 points of a late batch, and has a planted bug. The cluster test also sends late batches without a conflict, and requires an acknowledged one. |
| 14 | Fast clocks | **Restored** to 40 writes in all cases, and to the rate of 1.5. That clock returns to the right time whenever it has gained 0.9 s. |
| 17 | Planted format bug | **Restored.** A mutant lacks the gate of `cassandra_conversions`. The scenario had no statement that could notice that; it now writes and reads the key `-NaN` through both releases. |
| 18 | K159 | **Restored** in process: `GapReplayTest` replays a gap before summaries of either kind, and has a planted bug. |
| 19 | Audit: a client with an erratic clock could see a TTL end 9 s early | **Restored** to 2 s from the timestamp that the client sent. `test_checks.py` plants that violation. |
| 20 | Rolls: any number of appends could go unanswered at coordinators of 0.5 | **Restored** to one per writer, and none during the rollback. The load generator's limit stays 1%, as in 0.5. |
| 21 | `test_visible_writes.py`: 9 of 12 rounds could show no row | **Tightened.** A round is repeated only if its update has failed, at most twice in all. Lags of 0.06 to 1 s and stalls of up to 2.5 s did not reproduce the missed round, so its cause is unknown. |
| 22 | `test_planted_format_bugs.py`: any refusal of a format passed | **Restored.** The mutant of row 17 must fail on its key. The other must be refused for format 5, by a node of 0.5. |
| 23 | `test_golden_data.py`: the unauthorized `TRUNCATE` had no timestamp | **Restored.** The client's clock has the nodes' offset. |
| 24 | `test_clock_offsets.py`: 25 s of refusals | **Tightened** to the step plus 9 s. The documented delay is the step plus 7 s, and two measurements took 17.1 s after a step of 10 s. The former 2.4 s needed calibration. The measurement found [K570](bugs/K570-old-conditional-write-seems-undecided.md). |
| 25 | `test_late_statements.py`: the delete moved to another table | **As strict** for the behavior since K281. A new test requires the refusal of the original case without effect, and the successful search must pass an earlier delete in its table. |
| | `kExpiryTolerance` | Without faults, a TTL may end the longest round trip plus 10 ms early, and 150 ms more than that late. With faults it stays 450 ms. |
| | `error_check.cc` | A lag excuses a failure only from 20 ms, which is 40 ms with the connection's delay. `Invalid` for a timestamp needs a clock that is ahead, a `SERIAL` read that is 7 s old, or K421. **Any fault still excuses a transient failure.** |
| | `data_check.cc` | A run fails with more than one undecided partition. |
| | `stops_all_clocks_` | P6 is waived only from the first stop on. A waiver that ended a lease after each stop failed 1 of 1,000 seeds (999): there a lagging write lost to one that a read had just returned. The guarantees permit that, and name no end of it. |
| | K331, K369, K376 | The delete must be acknowledged, and K369's test awaits the first epoch. |
| | `must_lose_to`; strict marks in real time | Unchanged, and not repeated. |

### A third review, from `924e80f` to `742ef93`

A model that wrote none of these changes found them, and another restored them. The restorations have had no second reader.

| Check | What was weaker | Outcome |
| --- | --- | --- |
| `test_delete_of_lagging_client.py` (K295) | `5157c22` expected the undone delete, and `fbc278d` accepted both results after a failed insert. | **Restored** as a strict expected failure of BRIEF.5 and P9.1. The delete of a correct clock is a separate, mandatory test. |
| `cql/episode.cc` | `e64578a` sent an equal call only when no other call ran, to avoid a false report of the model. | **Reverted.** The model now exempts only what the documents do: two calls of one connection whose timestamps decrease. |
| `WritesThatWaitForATruncationFailNoRequestForAnotherTable` (K304) | The fault ended before the answer was awaited. | **Restored.** It then failed because the harness never advanced the cluster's clock, so the write pause of 1.5 s never ended. The test now advances it. |
| `wall_clock_steps.py` | It slept before the step, so no timestamp could contradict it. | **Restored** as a second case, with its former limit of 15 s. |
| `serial_cluster.h` | The reservation, failover and stall tests ran only in format 5. | **Restored**: each runs in formats 4 and 5. |
| `test_batch_recovery*.py` | The three recoveries under load ran only in format 4. | **Restored**: a second case finalizes the upgrade as soon as the partition ends. The earliest batches may still be recovered in format 4. |
| `test_late_batch_intents.py` (K41) | It ran only in format 4. Its set-up had to partition node 0 within 0.5 s of the intents, and ten attempts missed that in 1 of 12 runs on overloaded cores. | The set-up has no race: node 0 logs the intents as release 0.5, inside the partition, and then restarts as 0.6. A new case requires atomicity after a seal in format 5. |

### A fourth review, from `742ef93` to `0d26520c`

The reviewer is a model that read every change of an existing test file, except its own (counters and explicit timestamps) and the added generators of the
`cql` simulation. This includes the third review's restorations. After `d501a55b` it skipped test cases that were only added. Only the first row was run.

| Check | Verdict |
| --- | --- |
| `RegionalFailoverTest`: a pause after jitter | Weaker: its tighter bound applies only once the witnesses' suspension has ended, and the earlier pause was untested. **Restored** as a second test with the former bound. |
| `promises.cc`: `cluster_clock_lag` (K660) | Weaker for a call without a timestamp. The added tolerance has no limit, and comes from the clocks under test, so a cluster time that wrongly lags excuses itself. Narrowed afterwards: without faults it is at most 120 ms, the largest fall of the version lead. A lag after a power loss is legitimate. |
| `Call::is_sent_before` | Weaker for decreasing timestamps on one connection, as documented. It replaces a wider restriction of the workload. |
| The burst on one row | The cluster test accepts more errors. Its successor in virtual time is stricter than the old test, and the final value is still checked. |
| `test_late_batch_intents.py` | As strict for the recovery. The intents now come from release 0.5, and the new case passes if no batch is visible. |
| `WriteConflictTest` | As strict: each changed input is kept with its new, exact expectation, which is a refusal (K700). |
| `LeaseWaitTest`, `EventQueueOverflowRevealsNoRevokedKeyspace`, `LateBatchTest`, `test_planted_format_bugs.py` | As strict. The last now ignores a log that only quotes the refusal. |
| The other restorations; `data_check.cc`, `error_check.cc`, `order_search.cc`; the crash of a home replica | Stricter |
| `test_saltmere_scenario.py`, `roll_test.cc` (K803) | The expectations follow the new batches. The minimum gap between regions is 16 s instead of 20 s, still twice the timetable's pause. |
| `planted_bugs.py` | None was removed. |

### Tolerances of new checks

These loosen no earlier test, but accept more than the documents promise.

| Check | Tolerance | How to tighten it |
| --- | --- | --- |
| `cql/promises.cc`: `kExpiryTolerance` | 450 ms in both directions and on every network, for TTLs of 1 to 4 s. It was raised from 300 ms after a seed with a round trip of 245 ms failed. No document states it. | Derive it from the run's round trips, separately for early and late expiry, and document it. |
| `cql/promises.cc`: `must_lose_to` | 300 ms beside a conditional write, a removal, a list edit or a write without a timestamp. `docs/write-order.md` adds only the version lead, at most 150 ms, for the first two. | Use the run's lead and uncertainty, or correct the document. |
| `cql/error_check.cc` | Any negative clock error excuses every transient failure, although the documents permit refusals only from 50 ms. So does any fault, also of one node. In a run with faults, any `Invalid` that mentions "timestamp" is accepted until convergence. | Use the documented lag, and require success beside one failed node. |
| `cql/data_check.cc` | Any number of partitions may be `undecided`. | Fail a range of seeds above a small share. |
| `driver_scenario.cc`: `stops_all_clocks_` | In about a quarter of the seeds, unless they have node faults, P6 is waived for every pair whose second timestamp is not higher, even before a clock has stopped. `docs/guarantees.md` waives it only for writes that are milliseconds apart. | Waive it only near a stop. |
| Tests of K331, K369 and K376, now unmarked | They pass if the delete is refused. That of K369 uses a clock 0.98 s ahead without awaiting the first epoch, before which such a timestamp is refused. | Require an acknowledged delete. |
| Strict marks of K9, K35, K127, K153, K178, K296 and K325 | Stricter, but they run in real time, so a pass by chance fails CI. The author of the change to K153's test did not run it. | Repeat them under load. |

### As strict or stricter

| Check | Verdict |
| --- | --- |
| K24 and K245 in `open_bugs_test.cc`; K109 (`3f5ea03`) | Deterministic, with the same faults. The first two also check the data after the outage. |
| `test_forked_catalogs.py`, `test_export.py`, `test_merge_of_rows.py`, `test_return_with_lost_moves.py`, the rollback tests | As strict for the withdrawn merges: they require the frozen node, an unchanged catalog and the exported rows. The interrupted `DROP KEYSPACE` of K344 has no successor. |
| Merges in `schema_accident` | Stricter: the exact rows, with deletes and purges, and an unchanged catalog. The regression seed 3265 was removed with the rewrites that it tested. |
| `test_old_formats.py`, `test_upgrade_cycle.py`, `test_midway_rollback.py`, `test_rollback_with_damage.py` | As strict. The refusal must name the steps and change no byte. The eight phases are now two runs of four, and the one before any upgrade is gone. |
| Other client clock tests; `driver_scenario.cc` in format 5 | Stricter: exact refusals without effect, ties, steps, and no exemption for unsteady clocks. The burst on one row accepts any number of refusals, as its mark did, and now checks the final value. |
| User type values; restored access | As strict: they check the refusal, its lack of effect, and the remedy. |
| Audit, `fault/history`, `check_no_fork`, `RegionalReadTest`, `test_late_batch_intents.py` | Stricter: the exemptions for old releases and formats are gone, and the last verifies its set-up. |
| `bench/loadgen`: a row without its insert (K450) | The old check was wrong by P5. The row is accepted only from a weak read through another node within the convergence time, and a unit test covers five violations. The check of a missing row is stricter. |
| `planted_bugs.py` | 95 bugs instead of 89. One was removed with the write path of formats 1 and 2, and that of calibration has a successor. Every pattern matches exactly once. None was run. |
| `DiskEvidenceTest` | Two tests wait 1 s longer. The original timing of one remains as the test of K390. |
| `MergeTest`, `InterruptedMergeTest` | As strict: the frozen copy must hold the write. `MergeDuringMoveTest` still covers a merge that exceeds `handover_timeout`. |
| `test_golden_data.py` (`47b4b20`) | As strict: only the unauthorized `TRUNCATE` loses its timestamp. |
| `measures_resources` | The limits are unchanged, and `make test` runs both phases. These tests now run beside a third of the workers. |
| `mark_open_bug` | Always strict. The other removed marks leave the assertions unchanged. |

### Not read

`tests/{unit,integration,differential,drivers}`, except the unit tests of `3f5ea03`, so the successors for K159, K219, K284, K285 and K304 are
known only by their descriptions. The generators, model and order search of `tests/simulation/cql`, and `reservation_test.cc`,
`serial_cluster.h` and `schedule_keeper.*`. The proofs of the bugs that are called impossible. Other commits after `5a01421`.

## Releases 0.4 and 0.5

These verdicts are by two model reviewers, neither of whom wrote the changes that they judged. The first covered the fault tests and checkers
from release 0.4 (`249caa4`) to `8a677e9`, plus `4e2036f`, and the checks that were loosened before 0.4. The second covered every change to an
existing file of `tests/` from `8a677e9` to `36b1e2d`, and `planted_bugs.py`, `key_ledger.cc` and `driver_scenario.cc` since 0.4. A verdict
without a count of runs rests on reading the change. The load average was 70 to 190.

| Check | Change | Verdict |
| --- | --- | --- |
| **Later changes, judged by a third model reviewer who wrote none of them** | | |
| `test_held_statement_without_conflict_succeeds` (`74b6efd`) | The delete beside a held `TRUNCATE` goes to another table | Weaker: timing and assertions are unchanged, but it no longer requires a successful search of the table. Not restored: the old case contradicts the fix of K281, whose new test covers that delete. With six kinds of later delete, 12 of 12 delayed truncations and drops now time out, and none did on an earlier build. With an earlier delete, 12 of 12 succeed. |
| `test_restored_role_regains_its_grant_on_all_keyspaces` (`9e617ed`) | An expected failure of K294, whose fix was undone | The check is as strict: a pass needs the same permissions and no warning, and a grant that is missing without a warning still fails. Weaker for CI, which accepts the missing grant while K294 is open. |
| The second reviewer's restorations (`75e8c3d`) | Rolls, unread pages, the log cap and `driver_scenario.cc` | Stricter. Only a writer with a K271 timeout may have one more item, and that timeout is still checked, last. The scenario checks both writes, and its new minimum lag is at least 1 s instead of 50 ms, since writes start after 2 s. The other two only add a case and a check. |
| **Since `8a677e9`** | | |
| `list_appender.py`, `test_roll.py` | A timeout of a 0.4 coordinator is an expected failure of K271 | Weaker: it also skipped the checks of the lists, logs, replicas and load. **Restored** those; both rolls pass. The timeout itself stays an open bug. |
| `test_unread_pages_are_counted` | Accepts the closing of its earliest readers | Weaker: it passed on a server without the other tenants' fallback budget. **Restored**: it fails on that server, and 12 of 12 runs pass on the real one. |
| `test_log_cap_with_pending_entry.py` | Formats 2 and 3, and format 4 only after a restart | The original case, format 4 without a restart, was lost. **Restored**; one run passes. |
| `test_conditional_write_deletes_large_set` (K153) | No longer an expected failure; awaits fast reads, and retries for 20 s | Stricter for CI, but the check is weaker: the first attempt may fail, and the row is already split. Not restored: one attempt passed in one run, but depends on the load. |
| Unit tests on `SessionHarness` | Run in the newest format instead of the oldest | Weaker: they skip `confirm_descriptors`. The fuzz tests now run in both. The other 21 are not restored: 7 tests of admission and scheduling fail in the oldest format, probably because they count requests that still await the confirmation. |
| Test of K30 | A blocking client, Base64 text, and a case with 5% more loss | As strict in size, count and concurrency. The old test failed in the driver; now only a server's error is the expected failure. |
| Test of K232 | Adds a case with replicas on the full node, and awaits all moves | Stricter: the result is still taken within 45 s. Both cases pass. |
| Tests of `TRUNCATE` (K6) | Mark changed; tests for `DROP` and for write load added | As strict: the existing test's timing and assertion are unchanged. |
| `test_resending_a_superseded_id_ends_in_an_error` | Names the Python driver instead of Node.js | As strict: the assertions are the same, and a new test requires the error for Node.js sooner. Both pass. |
| `test_merge_ends_if_first_recovery_kept_old_copy` | Reached `outdated` only in format 3 | Repaired: a third case reaches it in format 4. |
| `test_spilling_in_sandbox.py`, `test_late_writes_beside_old_release.py`, `test_batch_recovery_congestion.py` | More load and cases | Stricter. The expected failures hide neither a wrong value in the first nor `Overloaded` in the second. |
| `shard_view_test.cc` | The recorder continues after `take_recording` | As strict: the fix of K194 changed that behavior, and the expectation is exact. |
| The first reviewer's restorations (`4f95c37`) | See below | Stricter. The golden data test permits one logged error, that of the time jump, and only in its added case. |
| The other modified tests and support files | Added cases and checks; removed marks; extracted functions | As strict or stricter. |
| Marks of open bugs | | No fixed or refuted bug has one. Each other bug has an expected failure, except the remainder of [K28](bugs/K28-unread-responses.md). |
| **From release 0.4 to `8a677e9`** | | |
| `test_log_damage.py`: no intact copy (`24ba137`) | Damages the last entry instead of a middle one, and no longer reads the lost row | Weaker. **Restored** beside the new test; 4 of 4 runs pass. |
| `damage` scenario: unindexed gaps | Runs `recover` | Weaker: 4 of 500 seeds fail without it. **Open bug [K245](bugs/K245-consecutive-log-damage.md)**, with a separate expected failure. |
| `test_golden_data.py` | Sets the clocks to the date of the data | Weaker: no start long after the last write. **Restored**, with the documented confirmation. Also wrong: its restart dropped the offset, so it failed once an archive was a day old. **Corrected**; 3 of 3 runs pass. |
| `FaultInjector::corrupt_log` | Truncates to a random size instead of zero | Weaker: almost no empty files. **Restored** for half of the truncations. |
| `row_store_fault_test.cc` (`cf724de`) | Only table files get the failed sync | As strict for its two tests, but no sync of the `MANIFEST` failed any more. **Added** that, for a flush and for a change of options; 25 of 25 runs pass. |
| `fault.history --previous-binary` | Omits delayed attempts and regional reads | Right for 0.3 (K11), but it also applied to 0.4. **Restored** for 0.4; 3 of 3 trials pass. Longer runs may report 0.4's own K2 and K4. |
| `test_burst_on_one_row_gets_no_error` | Expected failure of K133 | Same workload and limit, but no number of refusals fails CI. It had refusals in 3 of 10 runs; 0.4 had none in 8, though not at the same load. |
| `test_slow_disks_and_links_delay_writes` | Split; the link case is an expected failure of K219 | Same faults and bound. The disk case passed, and the link case failed as expected, in 3 of 3 runs. The second fault no longer follows the first on one cluster. |
| Roll tests (`4e2036f`) | Late-write refusals are an expected failure of K133; all failures are limited to 1% | Weaker for that error, which no longer fails CI below 1%, and whose cause was not traced. Stricter for the others. The remaining checks run first. Accepted as an open bug. |
| `test_client_clocks.py`, `test_late_writes.py` | Lagging clocks may be refused; 3 s of uptime first | The mandatory tests are weaker. Every earlier limit remains as an expected failure of K37. |
| `test_truncated_logs_of_all_nodes_are_restored_as_documented`, `test_corruption.py` | Disks must be kept; no manual steps | Stricter, with the same damage and row checks. |
| `test_conversion_crashes.py` | Awaits the replica before each crash | As strict: the flush now always has a row, and the minimum of crash points is unchanged. |
| `schema_accident` scenario | No excuse for a refused merge; checks `DROP KEYSPACE`; dates its statements | Stricter. |
| Test of K212 | Expects a refusal, revokes the grant, and merges | As strict. The last access check is now trivial, but the required refusal catches the leak. The tests that left the file are in two others. |
| Tests of K79 | Marks removed, checks added | Stricter. |
| Self-restart test | Damages an uncached block | As strict: still ten restarts, with the same assertion. |
| `test_format_2_availability.py` | Controls on the 0.4 binary removed | As strict for this release. The control was removed without tracing its failure, which 40 runs did not repeat. Not restored: it runs only frozen binaries, and would fail by chance. |
| `check_no_fork` | Permits each fork that a log repair forces before format 3 | Weaker by exactly those forks; reads are still checked. Accepted. 500 `damage` seeds pass without the exception. |
| Simulated commits of staged files | At least 4 KiB/s | A narrower generator, for a [false report](audit-0.4.md#changed-tests). Accepted. 12,000 `replication` seeds pass without it. |
| Audit: calibration | 17 windows with a write instead of 10 s | Stricter for busy connections, but idle ones keep the allowance of 0.2 s. The old limit gave a false report. Not restored. |
| Audit: other changes | More phases and workloads; `IsBootstrapping` counts as a refusal | Stricter, except that this error is now permitted if it has no effect, and that half of the faults strike a mixed cluster instead of two thirds. |
| `mount_foreign_directory` | Skipped without another founding member | Narrower, but such a node can reach nobody. Accepted. |
| `test_old_disks.py`, `test_schema_propagation.py`, `test_finalization.py`, `test_recover.py` | Races in set-ups; new messages | As strict. |
| `SMALL_MEMORY_MIB` | 120 instead of 64 | Nodes refuse 64. Accepted. |
| `write_pairs`, `assert_disks_kept`, the `serial` and `catalog` scenarios, and the other modified tests | Added checks, cases and releases; renames | As strict or stricter. |
| `planted_bugs.py` (both) | Added bugs; ten adapted to changed code | Stricter: none was removed. The ten and that of the ledger were run, and each was caught. |
| `key_ledger.cc` | Reads the logs, and requires acknowledged keys | Stricter: exact keys replace an allowance for pending entries. |
| `driver_scenario.cc` | Any failure is excused if the client's clock lags by 50 ms to 1 min | Weaker for that, stricter in order and clock faults. **Tightened**: each write needs its own excuse, and one without a conflict may fail only for its age. The rest is K37 and K184. Of seeds 1 to 2,000, only 1490 fails, in the unchanged check of order; it fits [K295](bugs/K295-delete-of-lagging-client-is-undone.md). So do 2 of 256 seeds without faults when lags of up to 9 s are forced. |
| **Before release 0.4** | | |
| `audit/checks`: `Invalid` | Such a write could be visible beside a `TRUNCATE` or `DROP` | **Restored**; 5 of 5 audit runs pass. Unlogged batches that overlap a truncation are still exempt from the check of versions. |
| `damage` scenario: slow repair | 120 s, and no convergence first | **Restored** to convergence in 30 s and repair in 60 s; 4,000 seeds pass. |
| `scenario.cc`: slow moves | 90 s more for a move | **Restored** to 30 s; 12,000 `replication` seeds pass. |
| `test_table_damage.py` | Few neighbors of a damaged row were read | **Restored** as a separate test that reads all but the nearest 19; 4 of 4 runs pass. |
| `accidents.py`: two old disks | Always ran `recover` | **Tightened**: only if neither node is ready after 30 s; 5 trials and 3 runs of the test pass. |
| `faulty_cluster.py`, `test_finalization.py` | Ran `recover` or rolled back | Already narrowed: no rollback, and `recover` only where P7 requires the wait. `needs_operator` also excuses a boot of 0.4, which leaves evidence in format 3. |
| `checker.go`; the audit's `history.py`, `client.py` and `partition.py` | Versions could go back | Already restored for unacknowledged and resent writes. Wrong clocks are still excused for writes without a conflict, because a late write keeps the version of its timestamp. |
| `audit/workloads`, `audit/trial.py` | Only idle clients; P10 only after finalization; 256 MiB | Already restored, with 120 MiB. P10 is unchecked beside an older release (K11). |
| `damage` scenario: several replicas | Not beside other faults or a small log cap | Not restored: K9 is open, and 4 of 500 seeds fail beside other faults. |
| `test_client_clocks.py`: new connections | A lag of 0.3 s may cause errors | Not restored: K37 is open. |
| `parallel_write_test.cc` | 415 ms instead of 250 ms for a failover | Not restored: it takes 275 ms, nothing was fixed, and no promise names 250 ms. |
| **Not reached** | | |
| Other edits of `tests/regression` and `tests/unit` from 0.4 to `8a677e9` | | Not reviewed. |
| Other commits after `36b1e2d` | | Not reviewed. |
| The other 78 planted bugs of the simulation, and the 5 of the server | | Not run. Their patterns match the source. |

The reviewer's own changes for counters and `USING TIMESTAMP` were read by another: they only add rules for those features, and lengthen two periods without purging
by the 10 s that purging now trails. The roll's batch for K803 has the same size as before. `planted_bugs.py` now also counts a `Violation` that aborts the simulation
from inside a coroutine; six bugs had been reported as not caught for that reason.

## Rows that the log restores

`test_row_without_an_intact_copy_is_refused_until_the_operator_accepts_its_loss` failed once, because its damaged row survived `repair --accept-loss`. The test had flushed
within 0.5 s of its last write, so the flushed checkpoint could precede that row, and the restart replayed it from the log. In a directed run the last row survived, with its
right value, in one of three trials without a delay, and in none of three after 1.5 s. `write_table_files` now waits that long. No assertion changed.

## Release 0.7

A reviewer (a model) that wrote none of the changes read the modified tests from `e0997a60` to `f7bb3d2b`, and the changes of `docs/guarantees.md` since release 0.6.
Of the 19 deleted files it checked only that each belongs to a [reverted feature](reverted-features.md). It built nothing and ran no test, so no restoring change below has been tried.
Line numbers are those of `f7bb3d2b`.

### Tests of release 0.7

| Row | Test | Verdict | What escapes, or why nothing does | Restoring change |
| --- | --- | --- | --- | --- |
| 1 | `audit/checks/archives.py:16` | **Weaker** | One kill, power cut or clock step anywhere in a trial excuses every final restore that is refused as "ambiguous". Most trials have one, so a program that refuses all times passes. | Excuse only a time near such a fault: within 15 s plus the size of its step. |
| 2 | `support/pending_intents.py:53`, for three tests of batch recovery | **Weaker** | Release 0.6 runs from the heal until after its finalization, and then all nodes restart. It transfers the intents, and can recover the batches before 0.7 starts. Nothing asserts that any remain, so K241 can return unnoticed. | After the upgrade, assert that at most a few of the batches' rows exist. |
| 3 | `test_batch_is_atomic_without_origin_of_late_intent`, deleted | **Weaker** | Its 22 s of isolation now end in a seal. But an intent can still replicate late, and its origin can then fail before or during the recovery (K41). `PendingIntentOfPresentOriginHoldsClosedTimestamps` has no crash, and the remaining cluster test passes without any row. K41's entry still names the deleted test. | Add a case of that scripted test with parts in two shards, which crashes node 1 once the intents have replicated. |
| 4 | `test_column_that_release_0_5_added_is_not_reused`, deleted | **Weaker** | It tested a column without a definition copy, "like a coordinator that fails". Such columns still exist in 0.7, as `docs/upgrade.md` says. No other test was found in which `recover` must not give their values to a new column (RECOVER.5). | Restore it with `start_old_cluster` in format 4, and upgrade before the recovery while the lagging node stays down. |
| 5 | `reservation_test.cc:108`, `expect_shipping_after_release` | **Weaker** | The lease ends 400 ms after the release, and the test waits 10 s. Both callers pass if the release is ignored. | Release earlier, and require the result before `kReservationLease`, as line 227 does. |
| 6 | `ReleaseReachesAcceptorAfterPartition`, `reservation_test.cc:169`, unchanged | **Weaker** | The lease of 1.2 s ends before the heal, so a release that is never resent passes. The two tests of abandoned reservations also pass by the lease alone. | Assert that the acceptors' entries are gone, or use a reader's reservation, as line 230 does. |
| 7 | `cql/promises.cc:150`, `spares_index_error` | **Weaker** | The early `return` also exempts an update by index that was acknowledged before. That update can remove an element's TTL, so a wrong index error after the old expiry passes. | Make `!spares_index_error` part of the condition and return `true`, so that line 152 applies. |
| 8 | `backlog_test.cc:116`, `min_eviction_delay = 1h` | **Weaker** | Real nodes evict after 20 s, and these outages last 30 s or more. K300's limit of 10 s now covers only catch-up; the rebuild's test permits 30 s. Padding counts towards an eviction, so `PaddingDoesNotCountTowardsTheCap` holds only with this setting. | Use 10 s in `absent_replica_test.cc:335`, and add a case of the padding test with the default delay. |
| 9 | `FencedPartTest` (`batch_writer_test.cc:91`), `DrainTest` (`delayed_change_test.cc:241`) | **Weaker** | They now run only in format 6. Format 5 takes other branches, which every upgrade runs: no movable part, and no survey before the search. | Run both in each format, with the expectations of format 5. |
| 10 | `test_delete_of_lagging_client.py:62` | **Weaker** | K295's expected failure now always has a history. A fix that needs one would pass it, although the reported schedule has none. | Make the history a parameter. |
| 11 | `ArchiverTest.TimesAreThoseOfTheWallClocks`, replaced | Weaker, by design | A time just after a step of 5 s was restored, and is now refused (F28). The successors are stricter elsewhere. | None, if the refusal of up to 15 s beside a step is accepted. |
| 12 | `cql` model: `may_be_refused`, `may_outrank`, `must_lose_to` | As strict | They need equal or mixed timestamps on one connection, which only the new features send; `equal_calls` waits for the earlier call. For those features, a timed-out write that takes effect may precede an earlier one without a timestamp. | |
| 13 | `cql` model: `is_delaying_ttl_change`, `may_lack_ttl` | As strict | They need the new changes of the default TTL. They are broad there: any connection of the client excuses the timeout, and a timed-out write may take any later default, which is F7. | |
| 14 | `cql` model: refutations, list removals, TTL starts, static columns, retries, old `SERIAL` reads | Stricter | New draws change the run of every seed. | |
| 15 | `ReaderWaitsForLowerReservation`, `WritePassesBarrierOfRoundThatAppliedNothing` | As strict | The removed timeout was F67, and the wait now has an upper limit. | |
| 16 | `SnapshotTest` with `min_eviction_delay = 1h`, `StrongReadSucceedsAfterSecondCrashOfOrigin`, `BurstTest`, the `damage` and `outage` scenarios | As strict | Set-up or moved code. The limits and assertions are the same. | |
| 17 | `test_backup_releases.py`, `test_golden_data.py`, `test_old_formats.py`, `test_planted_format_bugs.py`, `test_literal_conversions.py`, `upgrade_scenario.py`, and the other ports to release 0.6 | As strict or stricter | The golden test repeats a `TRUNCATE` after `Unavailable`, and still requires `Unauthorized`. | |
| 18 | `disk_faults.cc`, `archive_trial.py`, raw admin requests, `session_test.cc`, `lease_test.cc`, and the other fixtures | As strict | A bad block still fails the read that starts in its page. An archive replaces the feed as the proof of progress in an outage. | |
| 19 | `planted_bugs.py` | As strict, not run | The bug in `reservation_client.cc` moved from format 4 to a scenario with faults, which may not catch it. | |
| 20 | The feed, S3, `usage`, diagnosis, tracing, `erase` and DNS names, with their parts of the audit, the status page and the unit tests | No longer applicable | Reverted features. 14 modified files equal those of release 0.6 again. | |
| 21 | `Format4AbsentReplicaTest`, `Format4BarrierTest`, `ReportsNoSealBeforeFormat5`, the refusals "needs format 5", and the cases of format 4 for racks, quotas, purging and clocks | No longer applicable | Release 0.7 never runs in format 4. | |

### Restored checks

Another model made these changes. Nobody has reviewed them.

| Row | Result | Change | Evidence |
| --- | --- | --- | --- |
| 1 | **In part** | After an ambiguous final restore, one of the cluster times that it names must be restorable. Its rows are not checked, and a program that calls every time ambiguous still passes the audit. The proposed window was not used: its end depends on the load, and a step of an hour covers the whole trial. | A case in `test_checks.py`, and one trial with simulated refusals |
| 2 | **Not restored; covered otherwise** | The number of rows that release 0.6 recovers depends on the load, so the cluster tests are unchanged. `PacedRecoveryTest` checks the rules of K241's window in virtual time. It covers neither the resolver's backoff nor real links. | All 4 cases fail without the overhead per write |
| 3 | Restored | `LateIntentTest`, with 20 crash times | 9 fail if an origin ignores what its peers permit |
| 4 | Restored | As proposed. The lagging node stores the finalization on release 0.6, while its peers are down. | Passes; not run against the bug |
| 5 | Restored | As proposed | Both callers fail if acceptors ignore a release |
| 6 | Restored | `ReleaseOfReaderReachesAcceptorAfterPartition`, and `AbandonedReservationFreesItsMemory`, which uses the table without an acceptor | The first fails if acceptors ignore a release |
| 7 | Restored | As proposed | No fixed `cql` seed fails by it |
| 8 | Restored | The rebuild has 10 s. With the default delay, padding causes no snapshot before the eviction, and counts towards that, as `docs/replication.md` says. | The rebuild took 17.3 s: [K1290](bugs/K1290-rebuild-waits-for-damaged-source.md) |
| 9 | Restored | As proposed | Both formats pass |
| 10 | Restored | As proposed | Both cases fail as expected |

Three archiver tests force a base copy by disabling the history (K1326). A second reader, a model, checked the later changes to tests and found five weaker checks.
Another model restored them. A tester, also a model, then reviewed the restorations; its findings follow the table.

| Check | What was weaker | Outcome |
| --- | --- | --- |
| `schema_race_test.cc` | `StalledStatementOfATenantDoesNotUndoItsLaterOne` and `RoleCannotPreventItsRestriction` ran only in format 6. | **Restored**: both run and pass in formats 5 and 6. The second does not show the gap of K1227, also not with 1 to 16 connections that start 10 to 300 ms apart. The new `RoleCannotPreventItsSlowRestriction` does, as an expected failure of F23 in format 5. |
| `test_delete_beats_insert_with_the_same_timestamp` | 11 of 12 deletes could be refused. | **Restored**: all 12 must be acknowledged. A pair is repeated only if the insert did not wait for the delete's answer, and a read behind the delete was answered over 25 ms after their timestamp. That took 1 to 9 ms in one run. |
| `test_driver_learns_of_objects_that_precede_the_grant` | One executor thread hid that the driver discarded a table in 9 of 56 runs. | **Restored** to two threads, with a further case that forces the race. It failed until the fix of [K1470](bugs/K1470-python-discards-granted-table.md). |
| `reservation_test.cc` | A condition had to wait for 400 ms instead of 800 ms. | **Restored** as two further tests. Those with 400 ms remain, because only they show that a release ends the wait before the lease does. |
| `connection_order_test.cc` | No `is_certain()` for the request with 20 ms of uncertainty, or for the stamped one. | **Restored.** |

The tester judged `schema_race_test.cc` and `reservation_test.cc` as strict as before, the test of grants stricter, and `connection_order_test.cc` as strict except for the
deliberate inversion of `is_certain()` at 200 ms in `e254242f`. It found two checks that were still weaker.

| Check | What was weaker | Outcome |
| --- | --- | --- |
| `recommended_client.py` | The timeout of `PREPARE` rose from 10 to 60 s. | **Restored** to the driver's 10 s. |
| `test_delete_beats_insert_with_the_same_timestamp` | A refused pair was repeated after a measured stall, where release 0.6 allowed no refusal. | **Partly restored.** No refusal is allowed if the insert follows the delete's answer, or in a new test with `timely_age_ms = 200`. With the default, a concurrent pair is still repeated, because the product refuses a late tied `DELETE`. That is now a strict expected failure of [K1277](bugs/K1277-late-tied-writes-are-refused.md). |

A run of random seeds found one violation that concerns none of these rows. In `cql` seed 10017614 on `b2387cfb`,
a client whose clock is 1.9 s behind writes a cell with a TTL of 1 s after an outage. A read returns it 1.5 s after
the expiry that its timestamp gives. After a power loss of all nodes, with one wall clock 28 s behind, the cluster time had resumed 2.18 s behind the true time, as a replay
with a print of both showed. So that client's clock was 0.24 s ahead of the cluster time, and the cell had lived for 0.4 s of it. [Expiry follows the cluster time](../docs/clock.md),
whereas `Promises::may_be_live` compares true times and allows no such lag. This seed has had another history since. This is [K1782](bugs/K1782-cluster-time-resumes-behind.md).

### Tests of the speed work

A tester (a model) read the tests that changed from `58b5a868` to `d38455e2`, and found no file less strict than at `58b5a868`. It ran the new Python regression and driver tests without their fixes, and only read the C++ tests.
Two new tests in `test_uncertain_arrival.py` were weak. Another model changed them, and nobody has reviewed that.

| Test | What was weak | Outcome |
| --- | --- | --- |
| `test_bulk_load_of_several_connections_succeeds` | Since `18277076`, one shed write discarded all 80 outcomes of a trial, including a wrong `WriteTimeout`. | **Fixed.** Beside shed writes, only a missed deadline is tolerated. The last trial must still acknowledge all writes. An `Overloaded` from evicted claims still counts as shedding. |
| `test_insert_does_not_undo_later_delete_that_waited_too` | It asserted nothing if no `DELETE` was acknowledged. With both writes unstamped in one node, that held in 195 of 196 trials: the `INSERT` claims first. | **Fixed.** Requiring an acknowledged `DELETE` would therefore fail. Instead, the row must be absent after an acknowledged one, and present after a refused one beside an acknowledged `INSERT`. At least one key must have either result. All three cases fail on the binary from before the fix of K1307. |

The tester's other remarks stand: `test_list_write_does_not_undo_later_removal` passes if its write is shed, no test checks the timestamp of `eachRow`, and none covers K1480's empty refutation of large rows.
For [K1474](bugs/K1474-node-stamps-before-connecting.md), the Node.js client's check of the shared generator now uses the connected client, with the same assertion.

That second model also read the two files that changed from `d38455e2` to `975f0154`, without running them.

| Test | Verdict |
| --- | --- |
| `WriteDoesNotUndoStampedOneAtOriginThatLacksItsClaim` | **As strict for K1460, but it covers another schedule.** The second node's pause starts 200 ms later and ends at the same time, 900 ms. The blocked link, both writes, the second's wait of 700 ms and the predicate are unchanged, and as a strict expected failure it must still show the lost write. By its comment, the longer pause makes the write reserve its cells, and a reservation now meets the claim. No test asserts that the old schedule is now right; it should be added as a passing case. |
| The rest of `delayed_statement_test.cc`, and `claim_table_test.cc` | Additions only, and each can fail: the loops that skip refused writes require 11 and 8 acknowledgements. `IndexFindsEveryConflict` compares with `ConflictDetector`, so it checks the index and not the rules of conflict. |

### The remaining weak checks of release 0.6

A model that wrote none of these checks made the changes. They have had no second reader. The `cql` simulation now takes its tolerances from `FaultHistory`,
which records what was injected. No draw changed, so every seed kept its history.

| Check | Outcome |
| --- | --- |
| The lag of the cluster time in δ | **Restored.** The measured lag counts up to 120 ms, plus what a cold start explains: the injected error of a wall clock, only after crashes of two time servers, and at most the time since the first. Reporting a higher measurement as a violation failed 2 of 1,500 seeds, by 2 and 16 ms; it includes a node's uncertainty, so it is only capped. |
| `may_be_live` after a power loss | **Corrected** by the same injected bound. Seed 10017614 was not replayed. |
| Any fault excused any transient failure | **Narrowed.** A connection's fault excuses only its own calls. A fault of one node excuses the calls that it coordinates, and the refusal of a contended write. A move or a step of a wall clock excuses nothing. In 1,500 seeds with faults, 13,184 calls ran beside one impaired node, and none failed unexplained. **Once two nodes have had a fault, every transient failure is still excused** until convergence. |
| Old schemas in local reads | **Narrowed** to a fault in the reader's region, or of two nodes. |
| TTLs 450 ms off | **Narrowed** to the time after a node's fault. The figure itself is unchanged. |
| One undecided partition per run | **Not restored.** It occurred in 1 of 76,872 partitions, so without it CI would fail by the search's limit after about a quarter of all changes of the schedules. |
| A write with a slow clock is ordered at its arrival | Kept. Without it, 1 of 1,800 right histories was reported. Limiting it to writes that a later one replaces was wrong too, and was undone: a late `DELETE` also succeeds above an equal one, and P6 then orders it after that. |
| Decreasing timestamps on one connection | Kept, as documented. Without it, a repeated call behind a later `DELETE` is reported, which is the known issue of equal calls. |
| An index edit after a prepend; a condition that misses a replaced write | Kept. Each permits only histories with the same data. Neither was needed in those 1,800 seeds. |
| A refuted condition has no position | Kept, for the open bug [L15](bugs/L15-refutation-shows-writes-out-of-order.md). |
| The burst on one row | **Replaced** in virtual time: beside a pause of 1.2 to 2.2 s, only the paused node's writes may fail, and the final value is exact. The cluster test is unchanged. |
| Roll tests | **Restored**: no append may go unanswered. The exemption for 0.5 had passed to 0.6, which lacks that bug. Three runs of both tests passed. The load generator resends nothing, so its limit of 1% remains, for a drain's errors and late writes only. |
| An abort counts as a caught bug | **Stricter**: the seed must also pass without the planted bug. One planted bug was run with this. |
| The index of bugs | Its states equal those of the files, apart from reverted features and one wording. K13 and K660 have known issues, and are now "partly fixed". |
| P6 after stops of all clocks (`driver`) | **Not restored.** In 1,000 seeds the waiver hid three lost writes. Two followed stops of all time servers. Seed 999 had a completed stop of only one, and was not traced. All are beyond the assumptions. |
| δ of the black-box test; damage on two replicas beside faults | **Not restored.** Each would fail by chance while [K295](bugs/K295-delete-of-lagging-client-is-undone.md) and [K9](bugs/K9-blocked-repair.md) are open. The first takes its lag from the injected error. |
| Cluster tests that became tests in process | **Not restored.** K30, K219, K284 and K285 are not wholly fixed. K304 has its cluster test again. That of K123 depends on the machine's spare CPU time. |
| Recovery: a merge or an export; the ledger of `accident` | **Not restored**, for the reasons under [Outcomes](#outcomes). `PacedRecoveryTest` and `LateIntentTest` cover K241 and K41. |

These runs found [K1603](bugs/K1603-index-definitions-erase-floor.md) and [K1604](bugs/K1604-waiting-writes-hold-the-window.md), both by checks that existed before, and a trace showed [K1605](bugs/K1605-write-behind-refused-use.md).

### Unexplained seeds and reports

Each seed was replayed on a build of its own commit.

| Report | Diagnosis |
| --- | --- |
| `cql` 7702293 on `742ef93`, a possible lost write | **A real loss, fixed as [K700](bugs/K700-stalled-attempt-hides-acknowledged-write.md).** The late `DELETE` took two stalled attempts of acknowledged updates for successors. With that clause disabled for this write, it is refused and the seed passes. |
| `cql` 820002416 on `6ce7a9e4` | **Right.** A search that skips reorderings of adjacent commuting writes, with a higher limit, explains all 54 partitions. That pruning is not in the model, because it cannot prove a violation. |
| `cql` 821001039 on `6ce7a9e4` | **Right.** An unanswered `INSERT` without a timestamp took effect after over 5 s, and after several truncations, which is K63. The search tried it first, and then the orders of 14 other writes. If it tries that write last, the seed passes. |
| `cql` 700842 on `aeefa83`: a `SERIAL` read is 8 s old | **The refusal is right.** At round trips of about 240 ms, its table was under overlapping truncations for 8 s, and the resend followed the `PREPARE` at their end. |
| `cql` 5210 on `aeefa83`: `Unauthorized` 1.2 s after a `GRANT` | The message is that of the check that K702 has fixed, which refused from the cache without a strong read. The seed was not run with that fix. |
| The burst's lost CI output; the round without a row in `test_visible_writes.py` | **Not diagnosed.** No log remains. |
| An orphaned store in `damage` seed 250 or 297; the reports beside release 0.3 | **Not diagnosed.** The build is not identified, and this release does not run beside 0.3. CI runs both seeds. |
| The other refusals, and the slower catch-up, of [the untested leads](untested-leads.md) | Not examined. |

### A second reading of the later changes

The same model read the last two changes of `test_uncertain_arrival.py` before `fe2f3d2a`, and every changed line of an existing test from there to `17ef1d78`. It skipped added cases, and ran none for this.

| Test | Verdict |
| --- | --- |
| `test_bulk_load_of_several_connections_succeeds` | **Weaker** than before `18277076`: nine trials may be shed, and nothing shows that a stall caused it. The second change closes the other gap: a needless refusal fails beside shed writes too. **Replaced since:** `UncertainArrivalTest.BulkLoadOfSeveralConnectionsSucceedsAtTheFirstAttempt` sends the same 80 writes in the simulation, where nothing else stalls the node, and permits no refusal and no second trial. It fails if the static values differ. The cluster test keeps its trials. |
| `test_insert_does_not_undo_later_delete_that_waited_too` | Stricter. Every acknowledged `DELETE` is still checked, and so is a refused one. |
| `ReplicaClocksExposeSuspendedMachine` | Stricter. The original case is unchanged. The planted bug now runs without hardware times, and has its own control. |
| `relayed_samples_test.cc` | Stricter. It runs the real synchronizer instead of a copy of its filter, permits a fall of 2 ms, and has a control. It checks the fall of the bound, no longer its distance from the true time. |
| `driver_scenario.cc`: `may_refuse_write` | **Weaker**: a conflict excuses a refusal from a lag of 28 ms instead of 48 ms. That matches the documented timely age of 30 ms. **Kept:** the old bound was wrong ([K1502](bugs/K1502-driver-scenario-has-old-timely-age.md)). The manual of release 0.6 already says that a client whose clock is 30 ms or more behind cannot overwrite a value that is younger than its lag. Without epochs the bound is still 48 ms. |
| `test_dropped_store_entries.py`, deleted | **Weaker.** Its successors run in process, and the simulation starts the collection itself and tolerates a sixteenth of the entries. This reading found no test that a real node frees them. **Restored since**, with the same workload and limit, for all three nodes and without a restart. It waits for the entries' end, which took 4.5 minutes, and passed 10 of 10 runs. On `fe2f3d2a` it failed with its timeout shortened to 320 s. |
| `RetryGateTest` | Another schedule: the refusals now need a queue in the coordinator, and the former schedule requires success (K1541). |
| `PendingIntentOfPresentOriginHoldsClosedTimestamps` | As strict for the new seal of a stalled origin: 22 s instead of 35 s, with a direct assertion, and a further test of the longer stall. |
| `test_delete_beats_insert_with_the_same_timestamp`; the removed marks of open bugs; the others | As strict or stricter. |

### Promises of release 0.7

| Line of `docs/guarantees.md` | Change | Verdict | Restoring change |
| --- | --- | --- | --- |
| 122 | δ is 1.5 s more for a superuser's restriction of a role (F23) | **Weaker** than P3.9 (200 ms) and P9.1 (250 ms): a delayed `REVOKE` undoes an acknowledged later `GRANT`. `docs/catalog.md:60` now also states 1.5 s for an `ALTER` beside a `DROP`, which this line omits. | Keep the priority of the superuser's proposal, and refuse it after 200 ms again; or list the difference as an open bug. |
| 22 | "Every node runs this release" became "No upgrade is under way" | **Wider assumption**: it now covers a cluster that runs only 0.7 and is not finalized. The linked table lists only delays and load, and omits F76 (TTL.1) and K930 (PITR.1). | Restore the old row, and name those two as known issues of format 5. |
| 122 | 250 ms became 200 ms | Stricter, but the remainder of K6 takes up to 1.2 s. | |
| 170 | The miss of P14 is now "48 writes failed in the first 2 s" | The promise is the same. The source also says that 455 failed in all. | Add that figure. |
| 183 | Conditional writes no longer need a finalization | As strict: format 5 is the oldest. | |
| 15, 18, 20, 71 | Links | No change. | |

### Proofs of impossibility

| Bug | Does it hold for the reported schedule? | The fix that remains possible |
| --- | --- | --- |
| [K295](bugs/K295-delete-of-lagging-client-is-undone.md) | **No.** It holds if the insert has reached no living node and no write may fail (DRIVER.2), also with a history. In the reported schedule, a cut-off replica has logged the insert. The state should be "open". | A late write waits for all three replicas, or for a seal of the silent one's stream. That costs latency and no errors, and the entry rejects it only for its cost. |
| [K63](bugs/K63-attempt-without-its-timestamp.md) | **Yes**, for both cases of its test: the attempt has the bytes and the arrival of a new call. | A setting that refuses writes without a timestamp would remove the first case. A new timestamp can be prevented only in the client, as the recommended settings do. |
| [K383](bugs/K383-restore-returns-access.md) | Not needed: the reported restore into the same cluster is fixed. The limit shows only that a new cluster cannot know of a withdrawal, not that it must return the access (BACKUP.14). | Withhold another cluster's roles and grants unless the operator passes a flag. The entry rejects that as a default for its inconvenience. |
| [K58](bugs/K58-serial-read-does-not-settle.md) | Not needed: the reported schedule is fixed. **It does not hold for the remainder's test**, whose write a node already holds. For a delayed write, it assumes that the read answers before that write's timestamp. | Date a held write by its arrival. Or let a `SERIAL` read wait for the largest accepted lead, 1 s, and take its start then; only a clock that is further ahead remains. |

### Two planted bugs that the random seeds no longer catch

At `fe2f3d2a`, random seeds caught "ordering a resend after its predecessor" (`driver`) and "undoing a later removal from a list (F8)" (`cql`). At `909f5bad`, 5,000 seeds caught neither.
Random seeds catch both again. The reports of `fe2f3d2a` are lost and were not replayed, so they may have been seeds that also failed without the planted bug.

| Planted bug | Why it was missed | Now |
| --- | --- | --- |
| The resend | It raised the resend's minimum version. Since format 5, a timestamp alone determines the version, so the mutant only disables the retry throttle. 1,500 seeds passed. | A mutant that dates a resend by its predecessor's timestamp failed 3 of the first 24 seeds. The old one keeps its scripted test, under another name. |
| F8 | The schedule is rare, and no other check masks it. In 400 seeds the check refused 17 operations, of which 14 may have followed forgotten barriers. The mutant passed 600 seeds. | The feature `delayed_conditions` stalls conditional writes and removes their elements meanwhile. The mutant failed 3 of 300 seeds, which pass without it. |

### The simulation's checks before release 0.7

A model that wrote none of these checks made the changes. They have had no second reader.

| Check | Outcome |
| --- | --- |
| Any lost connection excused its call, since `cca79246` | **Restored, and stricter.** A running server may close a connection only after a transient error of a `USE`, which needs its own excuse. Any other close is a violation, also in a fault and if the call then succeeds. A lost connection or a stalled response no longer excuses an error in a call's only attempt. |
| `may_be_live` allowed up to 90 s after two time servers had crashed | **Restored** to 450 ms. What that hid is [K1782](bugs/K1782-cluster-time-resumes-behind.md), which now fails a seed that reaches it. |
| P6 after stops of all clocks (`driver`) | **Narrowed**, and stands for [K1700](bugs/K1700-late-write-after-short-clock-stop.md). It is waived for 4 s after a stop of a time server, and for good only once two servers' stops have overlapped so. A stop of another node excuses nothing. Seeds that stop only the first node still have no waiver: with such stops in every seed, 1 of 1,000 met K1700. |
| δ for a request without a timestamp | Kept, for [K660](bugs/K660-falling-constant-widens-removal.md) and K1782. The measured lag can only lower the injected bound. |
| A refuted condition has no position; decreasing timestamps on one connection | Kept, for [L15](bugs/L15-refutation-shows-writes-out-of-order.md) and [K1781](bugs/K1781-new-call-joins-equal-write.md). The model's other exemptions permit only histories with the same data, and stand for no bug. |
| Faults of two nodes excuse every transient failure until convergence; TTLs may be 450 ms off after a fault | **Not narrowed.** The faults of a seed lie within 12 s, and a recovery may take 30 s, so an end of the excuse would change little. No document states the 450 ms. |
| One undecided partition per run | **Not restored.** It is a limit of the search, and stands for no bug. One fresh seed below failed for two. |
| Damage on two replicas beside other faults | **Not restored**, for [K9](bugs/K9-blocked-repair.md). In a trial of 1,000 such seeds, two ended with a replica that still waited for its snapshot. A third failure was [K1701](bugs/K1701-compaction-hides-journal-damage.md). None had a wrong answer. |
| `PacedRecoveryTest` was not shown to detect K241 | It now has a planted bug, the window without the overhead of its writes. |
| The ledger of `accident` bypasses the export's code | **Not restored.** The simulation has no RocksDB directory. |
| `catalog`: since `e0997a60`, a write after a `DROP` carried guards, so the floor alone passed | **Partly restored.** Each seed now ends with 4 s of statements without faults, where a write without guards must be refused 2 s after the answer. Its planted bug failed 3 of the first 16 seeds. Beside faults, only `RoundTripTest.DropWaitsForItsFenceBesideLaggingReplica` requires the fence at the answer. |
| `schema_accident`: since `e0997a60`, any drop within 2 s of the crash excused a refused merge | **Narrowed** to a successful drop after which the other replicas applied entries that the survivor lacks. That held for 94 of the 156 successful ones in 1,500 seeds. |
| `FloorIsPublishedInOneRoundTrip`: 66 ms instead of 5 ms, since `e0997a60` | **Weaker by design**: a publication [now takes a round trip](regional-probes.md#cost). |
| `BacklogTest`: a transient of 3.5 s instead of 3 s, since `e0997a60` | **Restored.** |

| Failing seed, on `c17a1c3f` | Diagnosis |
| --- | --- |
| `cql` 409, with the features of `simulation_cql_arrival_seeds` | **The model.** The connection was reset between `Unprepared` and the repetition, which no attempt recorded. |
| `cql` 476, likewise | **The simulation.** Its absent shards gave a malformed answer to the search of a slow `TRUNCATE` or `DROP`, so every such statement was cancelled, and the search's success was never checked. They now answer as empty shards. |
| `cql` 600114, with `equal_timestamps,pipelining,retries` | **[K1273](bugs/K1273-overlapping-attempt-undoes-tied-write.md).** After `Unprepared`, a speculative attempt followed the next write with its timestamp on two other connections, before that had committed. |
| `tenant_removal` with `USING TIMESTAMP` | **The model.** It ordered a backdated write before an earlier drop. Explicit timestamps now order only writes that no removal separates. 150 seeds passed. |
| `driver` 999, without the waiver | **The product**: K1700. |

#### Fresh seeds

31,540 fresh seeds ran on six builds from `c17a1c3f` to `35fd2c53`, so none ran on the final code. Six failed. A further 2,000 seeds of four scenarios ran with the fix of K1703, and one failed.

| Scenario | Seeds |
| --- | --- |
| `cql`, with random features and with those of up to ten selections | 10,730 |
| `replication` | 6,000 |
| `driver` | 2,250 |
| `seal` | 1,680 |
| `accident`, `batch`, `damage` | 1,500 each |
| `schema_accident` | 1,400 |
| `directory`, `outage`, `serial` | 840 each |
| `catalog`; `membership` | 600; 560 |
| `eviction`, `seal_damage` | 520 each |
| `roles`; `lost_votes` | 156; 104 |

| Failing seed | Diagnosis |
| --- | --- |
| `seal` 174069118 | A refused write took effect: [K1703](bugs/K1703-replay-commits-voided-entries.md), fixed. |
| `cql` 172000060 and 172012083 | A batch timed out without a fault: [K1702](bugs/K1702-batch-conflicts-with-next-write.md), fixed. |
| `seal_damage` 175000138 | No convergence: [K1704](bugs/K1704-overlapping-seals-block-each-other.md), open. |
| `cql` 176012128 | A read failed beside one lost node and a move: [K1705](bugs/K1705-crash-beside-handover-fails-requests.md), open. The model still reports it. |
| `cql` 174136039, with `tenant_removal,explicit_timestamps` | The search exceeded its limit for two partitions, which **remain unchecked**. Pruning the orders that no removal permits did not help. |
| `driver` 171005063 | **The simulation.** A write that was 14 ms old counted as late. Nodes that are no time servers lacked their own region, and so the link floor, as they once did in `cql`. |

### The Python checks against release 0.6

Reviewers (models) compared the Python tests with those of `88dd83d`. Another model made the changes below, which have had no second reader. None of the restored checks failed on the product.

| Check | Outcome |
| --- | --- |
| Audit: a 0 in any column counted as its first write | **Restored.** Only a counter's cells have that value. `test_checks.py` plants a zeroed cell. |
| Audit: `Invalid` for a delayed `SERIAL` read | **Restored.** The exemption had outlived the fix of K952. A coordinator of release 0.6 can still be reported for it. |
| Audit: fewer trials without a WAN, and none without a history | **Restored**, at twice the time. Of 40 trials instead of 20, the even seeds have no history and the WANs of release 0.6. The odd ones are as before. |
| Black-box test: the shares of the profiles | **Restored** as counts: 1,200 faults give each of the 12 profiles four trials, as 1,000 gave each of 10. |
| Black-box test: the planted old disk | **Replaced.** The old mutant is harmless, because a copied directory lacks evidence. One that also takes the evidence for granted was not caught in four trials of the old faults. A new fault restores the disk beside a stale replica: the first trial then reported 2,458 wrong reads, and the same seed passed without the mutant. That fault is not among the random ones. |
| `test_dropped_store_entries.py` | **Restored.** One node restarts after the truncations, and all after the entries' end. The table must be empty on every node both times, and the entries must stay freed. It takes 284 s. |
| `test_delete_of_lagging_client.py` | **Restored.** The timely delete runs with and without a history. |
| `test_literal_conversions.py` | **Restored.** This release writes two tables of format 4, one of them empty, before and after the finalization. A second row would fail the test. |
| The batch recovery tests | **Restored.** All links stay cut until every node runs this release, and the peers' logs must have no intent then. A first attempt kept the two peers connected, and their seals voided the intents. Without the window, the backoff and the backlog factor of K241, the test of draining links failed in its one run; that of small batches still passed. |
| K41's crash cases | **Restored** on real processes, with the same set-up. They close the second shard only after the crash, because closing it earlier now seals the stream, so only `LateIntentTest` has K41's trigger. The case with a seal now requires that no batch is visible. |
| `test_tombstone_purge.py` | **Restored** as `test_purge_after_catch_up.py`: below the log cap, the peers purge nothing during the absence, and the returning node must purge. |

Three weak checks remain as they were. The cluster test of the burst on one row and the rolls' limit of 1% permit what a stalled machine causes, and a recovery's merge or export depends on the times of flushes. A stricter form of each would fail by chance.

### The last reviews of release 0.7

A reviewer (a model) read the changed tests from `88dd83d` to `8e4cb39d`. Two commits repaired these findings:

| Commit | Finding | Repair |
| --- | --- | --- |
| `9821807f` | A `DOWN` event during the start of cqlsh could complete an export, and so pass F70's strict expected failure. | It checks two exports. The test of a restart repeats a complete first attempt. |
| `9821807f` | K41's crash cases ran five reads without a retry before the kill, and waited 22 s after it. | Without a running recovery, the kill comes first and the wait is 35 s. The connection is retried. |
| `9821807f` | The golden data's unauthorized `TRUNCATE` was repeated after a success. | Its first answer counts. |
| `9821807f` | The backups across releases had 2 partitions instead of 20. | They have 20 more. |
| `9821807f` | The expected failures of K807 and K953 accepted any error. | K807's retry must succeed or be "not executed", and K953's trial must succeed or time out in the driver. |
| `d573c8d6` | Rust's shorter keepalive could hide a blocked call from K1238's test. | The tests of calls beside a paused node use the default keepalive. |

A further review (by a model) of the changes since `c17a1c3f` asked for the repairs below. Another model made them, and they have had no second reader.
Each changed cluster test passed six repetitions on busy cores. No check failed because it became stricter.

| Check | Outcome |
| --- | --- |
| K1743's strict expected failure needed the peak of one backup | It runs up to five backups. |
| `test_import_releases.py` had to delete a row within the old command's wait of 10 s | If that command exits first, the set-up is repeated, in at most three attempts. A forced early exit passed once. The file's other test still has to read its rows within that wait. |
| `catalog` and `roles`: the statements without faults could finish an interrupted operation before the final check | The state is checked before and after them. Seeds 1 to 200 and 1 to 60 pass. Seed 27 of `catalog` catches "not resuming an abandoned drop". Of these scenarios' 14 other planted bugs, 12 were caught again. The reruns of "a proposer that ignores its keyspace's drop" and "not settling a drop intent after a crash" were interrupted before either was caught. |
| `test_archive_after_recovery.py` never restored the keyspace that precedes the recovery | It restores that keyspace after the gap, with rows from before the recovery and after the new base copy. That copy lengthens the test to about 150 s. |
| `test_restore_across_wall_offsets.py` wrote only before the finalization | A second row with a TTL follows it. |
| `LateWriteLimitTest`: writes of 400 ms without a claim ran only on a busy node | They also run on an idle one. |
| `ArchiverTest` had no undated recovery after a round | `UndatedRecoveryAfterARoundIsAGap` requires the gap. |
| `driver`: an attempt that arrived after its call's answer could waive the order (K1700) | Such attempts are ignored. Of seeds 1 to 3,000, **seed 1918 violates P6**, as it does without this change. A lagging client's write loses 0.6 s after a stop of 57 ms of its coordinator's clock. That resembles K1700, but was not diagnosed. |
| The shared connection was tested only under write pressure | `SharedConnectionTest` also runs with a lag of 1 s. |
| K41's crash cases had no idle time before the batches | It is 32 s again. |
| K1704 and K1705 had no controls | The seals of one origin succeed, and moves without a crash fail no read. |
