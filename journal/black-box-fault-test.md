# The black-box fault test

## Problem

The simulation does not run CQL, the transport, RocksDB or threads, and its checker was written with the code. This test
was written from the promises and the manual alone: its checker before reading any of `src/`.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How to order writes | A linearizability search; one writer per key; real time plus `WRITETIME` | The last. The store is not linearizable, since a write that timed out can appear at any time, and one writer per key would hide every race. Each check is a comparison, not a search. |
| How to explain a null | Witness rows that reveal each delete's version; any delete that is not certainly too old | The last. One delete with an unknown outcome then excuses all nulls in its range for ever, so a partition is active for only 0.6 s. |
| Client | Python driver; Go driver | Go, so that the clients of 20 clusters leave the cores to the servers. Python injects the faults with the existing harness. |
| Tables | A separate model; the same cells | The same. The definition, each added column and each row is a cell; `DROP` and `TRUNCATE` are deletes. |
| Packet loss | A fault; a property of the trial | A property, because changing the WAN also restarts stopped nodes. It is not counted as a fault. |

## Findings

| Finding | Verdict |
| --- | --- |
| **Catch-up never finished (P2).** `bench-catch-up` with a 30 s outage at 60,000 writes/s, on a machine with a load average of 330. Four minutes after the last write, all nine nodes still lagged and reads were `Unavailable`. A source read 62 MB/s from its 800 MB log, 21 GB in all, while the laggard wrote nothing. | Real. A scan for one reply could read 128 MiB. Once that took longer than the requester's timeout, each retry added a scan to the same reader thread, and every reply arrived after its session had been abandoned. A scan now replies with its progress after 100 ms per requested chunk. `tests/simulation/catch_up_test.cc` fails without that. 2,000 random faults had not found it: their logs are too short. |
| 3 of the first 20 trials reported a table that disappeared. | The recorder was wrong. It took every `Invalid` error of a scan for "no such table", but this one said that the paging state was invalid. All six such scans that were examined overlapped a `TRUNCATE`. Such a scan now has no result. |
| With a replica at 1 Mbit/s, the other two peaked at 284 MiB under `memory_limit_mib = 128`, against 118 MiB without it. | Real: each loop queued 64 MiB for the slow link. The transport's adaptive queue limit, written at the same time for another reason, fixed it. `test_slow_replica_neither_blocks_the_others_nor_fills_their_memory` failed before that and passes unchanged. |
| The purge test first took an empty page as proof of unpurged tombstones, and one of its two cases passed without waiting for a purge. | A wrong guess: the entry node skips empty pages for 0.7 s. Nothing else showed a purge, so `store_purged_keys_total` was added. |

## Planted bugs

`make fault-test-planted-bugs`, with up to four trials of ten faults on six nodes:

| Bug | Caught in the first trial by |
| --- | --- |
| Acknowledging after one copy | 30 strong or final reads that miss a write |
| Skipping fsync | A node that discarded its disk after a power loss |
| Whole-record overwrite | 16,047 violations of four rules, and `verify` |
| Ignoring the read floor | 10 reads that went back |
| Early tombstone purge | 4 final reads that were wrong, and `verify` |
| Trusting an old disk | 1 read that went back. [Since masked](release-0.6-runs.md#planted-bugs-that-were-not-caught), and [replaced](fault-test-review.md#the-python-checks-against-release-06) by a mutant that also votes on that disk. |

"Rebuilding from one peer" survived 40 random partitions and wipes. It needs three things at once: a peer that missed
writes, the other peer unreachable, and the wipe of their second copy. So that sequence became a fault kind of its own, which caught it
in the first trial.

## Runs

| Faults | Requests | Kinds | Failed trials |
| --- | --- | --- | --- |
| 500 | 2,217,055 | No membership changes | 3 of 20, all from the recorder's error above |
| 1,000 | 4,273,982 | The same | 0 of 40 |
| 500 | 3,349,877 | With membership changes | 0 of 25 |
| 90 | 1,074,496 | With the wipe beside a stale replica | 0 of 5 |
| 48 | 245,021 | 17 switches between release 0.1 and a later build that had no format 2 yet | 0 of 4 |

The slowest convergence took 3.6 s.

Not diagnosed: loading 3 GB of 1 MB records with 128 writes in flight, on an overloaded disk, had not finished after two
minutes. About 4,800 writes timed out and were sent again, each node's log reached 8.6 GB, and all
three replicas lagged throughout. The run was stopped because the disk was nearly full.

## Workload, faults and checks of release 0.4

The code is in `tests/fault/history/`. A **trial** starts a cluster, injects 25 faults under load, heals it and checks the
history. Trials run side by side on 3, 6 and 7 nodes, without WAN delay and on the reference and lossy WANs. Half of them
have a log cap of 1 MiB, so that a lagging replica needs a snapshot or a backlog that outlasts the log. A failed trial leaves `history.jsonl` and the nodes'
logs in `build/fault-test/`.

### Workload

Every node has its own clients, which send each request exactly once. Two more write through a relay that holds
requests for up to 4 s: one times out, resends and speculates, and the clock of the other steps. Each attempt is recorded.

- Partial updates, inserts, batches, and deletes of cells, rows, ranges and partitions. Each write stores its own id. The
  writes move on to new partitions all the time, so that a later write does not hide a lost one.
- Reads at `LOCAL_ONE` and `QUORUM`, with `WRITETIME`, mostly of partitions about which a node has just answered.
- Racing `CREATE`, `ALTER`, `TRUNCATE` and `DROP TABLE`, with inserts, scans and schema listings of those tables.

### Faults

One to four faults overlap, and some strike the recovery from earlier ones. A new kind is one function in `faults.py`.

| Kind | Effect |
| --- | --- |
| `kill_nodes`, `pause_nodes` | SIGKILL or SIGSTOP of one, two or all nodes |
| `cut_power` | The same with SIGKILL, and unsynced writes, file creations and renames are undone |
| `restart_gracefully` | SIGTERM and a restart |
| `partition_network`, `partition_one_way` | Up to half of the nodes are cut off from all or some of the others |
| `reset_links` | Every connection between nodes is reset |
| `step_wall_clock` | A wall clock becomes 200 ms or 1 h wrong, and stays so across restarts |
| `fill_disks`, `fail_sync` | ENOSPC on one, two or all nodes; EIO in the log, followed by a power loss |
| `wipe_disk`, `restore_old_disk`, `corrupt_disk` | The data directory is erased or replaced by an older copy, or a file is changed, truncated or deleted |
| `fail_reads`, `damage_blocks` | Transient EIO; bad blocks on several nodes, none of which may discard its disk |
| `wipe_disk_beside_stale_replica` | An erased node reaches only the region that missed the last writes |
| `add_node`, `remove_node`, `replace_node` | Replicas move during the following faults; the leaving node may lose power |
| `unmount_volumes`, `mount_two_old_disks` | Up to all nodes run on empty directories, or two on old copies; then the right ones return |
| `restore_some_parts`, `mount_wrong_part_everywhere` | Parts of one directory are replaced by older copies; one part is old or missing on every node for a while |
| `swap_directories`, `clone_directory`, `mount_foreign_directory` | A node gets a directory, or a part, of another node or cluster. It must exit and change no byte. |
| `start_cold_with_wrong_clocks` | All nodes restart, and the first region's wall clocks are a year off |
| `switch_release` | With `--previous-binary PATH`: one, two or all nodes are upgraded or rolled back, without finalization |

Apart from those accidents (`accidents.py`), only one node at a time has a lost disk, and an old disk returns only while its peers are reachable. Those are the
guarantees' [assumptions](../docs/guarantees.md).

### Checks

The checker knows only the history. It orders two writes if one was acknowledged, read or long since stamped when the other started, or by their
`WRITETIME`, and reports what no order can explain. A write with an unknown outcome may take effect at any later time.

| Promise | Violation |
| --- | --- |
| P1 | A value that no write stored, or whose write was refused |
| P1, P2, P6, P7 | A `QUORUM` or final read misses a write or delete that any node acknowledged or returned earlier |
| P2 | A write is partly visible; `verify` fails, or the nodes' final reads differ, 30 s after the last write |
| P3 | An incomplete or mixed column list; two creates without a drop between them; a lost column or table; a dropped row |
| P5 | A read misses a write or delete that its own node acknowledged or returned earlier |
| P6, P9 | A later write has a lower `WRITETIME`, in any partition; a write that was sent once has two |

A trial also fails on an unexpected error code, on a node that exits by itself or discards an intact disk, and on a
cluster that does not recover. `checker_test.go` and `test_history.py` plant a wrong answer for each rule in a history.
