# What the simulation found

A seed takes about 50 ms. Each wrong answer below, and most of the stalls, is now a scripted test in `tests/simulation/recovery_test.cc`, because a seed
stops reproducing a fault as soon as the code draws its random numbers differently.

| Found in | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 7 of 3,000 seeds | A quorum reported an older acceptor value (P7) | Only appends and acknowledgements carried the log position, so a restored disk that lacked only Paxos state was not detected. | Statuses carry it too, and one is sent after each local record. |
| 10 of 3,000 | No convergence | During a move, one peer was rebuilding and the other had restarted. It waited for a witness, and the only candidate was the superseded replica. | The outgoing replica counts as a witness. |
| 1 of 3,000 | A stale read after a move (P5) | The store flushed a checkpoint that said "joined" while the log write with the inherited pending entries failed. | No checkpoint between deciding to join and logging it. |
| A scripted test, after 8,000 clean seeds | A write was missing on one replica (P2) | A fork was detected only on receiving the jumping entry. The witness caught up by snapshot and never saw it. | Snapshots carry the latest jumps. |
| 1 of 30,000 | A write succeeded after its store's fence (P3) | The fence's origin restarted, so the fence was pending again and not applied. | The commit of a fence is logged before it is acknowledged. |
| 2 of 30,000 | No convergence | The handover cancelled the snapshot that catch-up had just requested from a peer. | It no longer cancels any. |
| 1 of 30,000 | No convergence | The outgoing replica held entries that their origin could not commit until the target voted, and the target waited for them. | A claiming replica fetches an origin's pending entries as their second copy. |
| 2 of 143,000 | A strong read missed an acknowledged write | Probe replies had no epoch, on the argument that a reply was true when it was sent. That holds for a lost disk, but a replica that was replaced while cut off lives on and answers. | Two replies count only under one epoch. |
| 12 of 143,000 | No convergence, four causes | A snapshot exported the bound of pending entries that were then lost with their disk. A target could not fetch the outgoing replica's entries beyond a gap. A replaced replica was never told. A peer that had missed a whole move did not count as having fenced the direct predecessor. | Each fixed where it arose; predecessors are compared by rank. |
| 7 of 130,000 | No convergence | The first fix for the exported bound refused snapshots until recovered pending entries had committed, which a handover can depend on. | Snapshots are always served. Targets and probes use the highest entry held, not the bound. |
| 3 of 130,000 | Convergence took over 30 s | Catch-up moved one chunk per round trip, and these seeds had 512-byte chunks. The same limit in production is 14 MB/s per loop from europe to west. | The reply size doubles up to eight chunks. |
| 1 of 110,000 | A write succeeded after its store's fence (P3) | The outgoing replica committed and acknowledged a fence that its successor had inherited as pending. | A superseded replica does not acknowledge a fence. |
| 3 of 110,000 | No convergence | The outgoing replica's gap could be filled only from beyond a peer's gap; a wiped peer was chosen as the snapshot source for ever. | A claiming replica fetches entries beyond any gap; a snapshot source must be active. |
| 1 of 80,000 | An intact disk was discarded | A process died before its last log write was synced. The next boot's fsync failed, which left the data readable but never written. The boot after that synced successfully, recorded the group as durable, and lost it at the next power loss. | Recovery writes the last group and the control file again instead of syncing them. The test is in `tests/unit/storage/segmented_log_test.cc`. |
| 1 of 95,000 | A read showed an outdated value (P2) | A disk was restored to a copy from the middle of a move. The rebuild merged into its rows, whose tombstones the peers had purged. | A half-joined replica that another disk has overtaken deletes its data first. |
| 1 of 95,000 | A node did not read its own write (P5) | The write was acknowledged on two receipts. A probe named one pending copy, that disk was erased, and the successor's jump covered the lost sequence before the other copy had committed. | A probed vector that a jump skipped does not count, so that read times out. |

The last two first had only their seeds as regression tests. Each script fails when its fix is removed. Three earlier
scripts did not: another check discarded the restored disk, or the read had not reached the lagging replica before the jump.

Reading the store's contract found one more: a snapshot chunk in flight can hold a row whose tombstone the receiver purges
before the chunk arrives. The purge horizon now stands still during a transfer.

A wrong guess: that random seeds would cover the unwitnessed restore. 8,000 found nothing there; the scripted case
failed at once.

## Moves that outlast the 30 s

The convergence check also waits for moves. The batch scenario has the largest stores, and twice failed it while the three
voting replicas were identical.

| Found in | Cause | Result |
| --- | --- | --- |
| 1 of 4,000 | The target copied the shard three times, because the source's log no longer reached back to the start of each copy. My first guess, the move throttle, was wrong: that seed had 1 MiB/s. | Fixed: the source keeps a backlog from the first chunk. `SlowCopyTest` is the script. |
| 1 of 54,000 (seed 2907146241 at `f7a81d0`) | The seed drew table files of 128 bytes and 87 ms for each. The move progressed steadily at 1.8 KB/s and finished within 38 s. | Unchanged, so a long run can report it again. Real files are 64 MiB. |

## Fuzzing the messages

`replication_fuzz_test.cc` mutates real messages on arrival, and real log batches before a replay. Its first run aborted on
84 of 600 seeds, all for one reason: replication logged a mutation without looking at it, and the store's check failed when
it was applied. Since the entry was durable, each later boot would have failed too, on every replica that held it. Entries
and write requests are now checked before they are logged, by a pass of the mutation decoder that encodes no record.

## Release 0.3

Fresh seeds on twelve 8-core machines: 216,000 of the replication scenario and 21,600 of the membership scenario at `f7a81d0`,
and 36,000 of the catalog scenario at `ce2c314`, all without a violation. 54,000 of the batch scenario at `ce2c314` had the one
slow move above. A first attempt at the former two ended within seconds, because the workload's table of outcome names lacked a new one.

## Faults and scenarios of release 0.4

Each seed draws a cluster, its buffer sizes and timeouts, and a subset of the faults: crashes with torn unsynced writes,
pauses, one-way partitions, link resets, lost and reordered messages, jitter, CPU starvation, clock steps, slow disks, full disks, failed syncs,
wiped, restored and corrupt disks, and replica moves. Every answer is checked as it arrives. After the faults end, the
replicas must converge within 30 simulated seconds. A violation prints the command that replays it, and a run ends with
the number of times each fault and rare event occurred.

| Scenario | Workload |
| --- | --- |
| `replication` | Writes, deletes, weak and strong reads, and Paxos acceptor state |
| `accident` | The same, while several nodes run on missing, old or cloned disks. No answer may be wrong and no record's last copy deleted; then `recover` must restore service |
| `damage` | Writes, deletes and reads, with read errors, and with damaged key ranges and log records on several replicas |
| `batch` | Logged batches, deletes of their parts and table drops |
| `driver` | Pairs of writes through drivers that time out, resend and speculate, with delayed requests and client clocks that step and drift |
| `catalog` | Racing creates, alters, truncations and drops, beside writes that must use the latest schema |
| `serial` | Conditional writes and serial reads, which must be linearizable |
| `membership` | The production gossip and rebalancer add, remove and replace nodes and time servers. Crashes and partitions follow changes of the cluster record, and removed nodes are erased |

A seed stops reproducing a bug when the code changes, so bugs are kept as scripted tests in
`tests/simulation/recovery_test.cc`. `python3 tests/simulation/planted_bugs.py build/release` compiles one-line bugs into
copies of the production code, and fails unless the simulation catches each.

`build/release/tests/simulation/simulation_test --gtest_filter='*Fuzz*'` feeds replication with mutated copies of its own
messages and log batches, which must not crash a node. `make test-asan` runs it, and the other fuzz tests, under sanitizers.

## A move to the node of a recovered copy

Replication seeds 125901492 and 126001810 at `d0aa545` reported no convergence, with three equal, active replicas. The first
guess, a clock that never became ready, was wrong. A recovery had kept the outgoing copy of a finished move, and a later move
chose that same node as its target. The copy had no successor, so it went on voting under the old move count, and the move
waited forever for a replica of the new one.

| Option | Verdict |
| --- | --- |
| The copy adopts the new move count | No transfer, but a second way to change a holder, for a rare case |
| The copy is outdated at once | After a recovery it may be one of only two voters |
| **It is outdated once both peers vote, and is then rebuilt** | One condition in `find_displacement` |

`RecoveryTest.MoveCompletesToNodeWhoseCopyWasKeptByRecovery` fails without it. The violation now names an unmet assignment, and
any clock that is not ready.

## A move during a recovery's merge

Catalog seed 191400436 at `b17a29e` ended with a `conflicting` copy. A recovery had kept the outgoing copy of a move for a merge.
The target's handover timeout had expired long before, so it claimed at once. That aborted the peers' snapshots of the kept copy.
Nothing was deleted, but the merge needed a second `recover`.

| Option | Verdict |
| --- | --- |
| The simulated operator repeats `recover` | Hides that the first one did not merge what it reported |
| The target waits for every resynchronizing outgoing replica | Delays moves without a recovery, and a peer's status can still arrive first |
| **The target delays its claim while a resynchronizing peer lacks the kept copy's fork** | Ends when that copy is silent for `handover_timeout` |

Two cases of `MergeDuringMoveTest` fail without it. The seed's trace is unchanged up to the claim. A kept copy on a node outside the
shard's placement may send the target no status, and then has only one `handover_timeout` for its merge.
