# Adding, removing and replacing nodes

## Problem

Replication can move one replica safely. Something has to decide which replicas move, survive its own crash, keep the
write p99 flat, and never turn an outage into a mass copy.

## Who drives the moves

| Option | Why not, or why |
| --- | --- |
| The `node` command | An interrupted command leaves moves half done, and automatic replacement has no command. |
| Every target finishes its own move by compare-and-set | No further message, but up to 300 proposers contend for one register at three WAN round trips each. Not built. |
| An elected leader with a plan in the record | Needs a lease, and the plan goes stale whenever a node fails. Not built. |
| **The lowest live id applies a pure function to the record** | Chosen. The record holds only the goal (member states) and the running moves. Two coordinators are harmless, since each step is a compare-and-set on the current record. |

The plan is recomputed at every step. It is the greedy minimum (fullest to emptiest), so executing any part of it leaves
a minimal plan: 9 to 18 nodes takes 381 moves and 30 to 300 takes 678, both the lower bound (`rebalance_test.cc`).

A new node registers itself as a spare instead of being described on the command line. Its addresses then cannot be
mistyped, several nodes can be added in one step, and spares double as the targets of automatic replacement.

## Pace

The first version limited only the moves per node (4). With tiny replicas it ran 381 moves in 31 s. In virtual time, one
handover puts its shard's writes more than 10% above the round trip for 122, 186 and 204 ms in east, west and europe
(`LatencyTest.MoveDelaysWritesOnlyBriefly`). At 12 moves per second that is 12 x 0.2 / 256 = 0.9% of all writes, and the
moves came in bursts, so it reaches the p99. Now at most four moves start per second in the cluster, or 0.3%. Copying
dominates for real replicas, so the pace costs nothing there. Rebuilds of dead nodes are exempt.

## Growing from 9 to 18 nodes and back

`make bench-growth`, reference WAN, on a shared 32-core machine that other work overloaded several times over. The table
has east's write p99 per second in ms, as the median (worst) of each stage. The network's minimum is 60 ms.

| Run | Load average | Before | Grow | Doubled | Shrink | After | Failed requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Not paced, 6,000 requests/s | 150 to 170 | 107 (134) | 144 (184) | 151 (250) | 152 (303) | 111 (140) | 0 |
| Paced, 3,000 requests/s | 230 to 420 | 176 (332) | 205 (559) | 135 (253) | 522 (failed) | 205 (277) | 24,498 |
| The same, with two cores per node and less data | 430, falling to 250 | 199 (329) | 458 (1,233) | 346 (460) | 101 (387) | 72 (120) | 0 |

The p99 of these runs follows the load average, not the moves. In the second, the failures (19,708 for an unsynchronized clock,
4,790 timeouts) fell into one minute in which some task waited for the disk 75% of the time.

### Why requests failed

CPU starvation alone does not reproduce them: at a load average of 60 to 115, a run of release 0.2 failed no request. A slow
disk does. `--sync-delay-ms 300` adds that much to every sync of the nine original nodes, which are also the time servers
(`--loops 1 --rate 1000 --records 10000 --tenants 10`; both runs at once, at a load average of 100 to 150):

| Server | Refused: the clock is not synchronized | Timeouts |
| --- | --- | --- |
| Release 0.2 | 12,673 | 8,002 |
| With the fix | 0 | 745 |

A time server grants leases only below a ceiling that it has stored, 2.5 s ahead. One thread wrote that file, every revision
of the cluster record, and the lifecycle journal. A file replacement takes two syncs, and moves produce two revisions per
second, so the ceiling waited for at least five syncs, and for more once revisions queued. The leases ran out from about
190 ms per sync, whereas writes survive more than twice that. On a contended ext4 the gap is wider still: a replacement
waits for two commits of the file system's journal, and the log's writes for none.

| Option | Verdict |
| --- | --- |
| A ceiling further ahead | A restarted time server waits for its ceiling or jumps to it, so restarts get slower or move the cluster time. Not built. |
| Fewer revisions | It slows rebalancing, and one slow write of the record is enough. Not built. |
| **A thread for each state file, which writes only the latest contents; the ceiling in place** | Chosen. Its 25 bytes lie in one sector, so one sync without metadata suffices, and the format is unchanged. |

The remaining timeouts are the disk's own. A write needs two syncs in series and may wait for a running one before each, so
its p99 is 1.2 to 1.5 s against a timeout of 1.8 s, and some failed before the first move.
`test_slow_writes_of_cluster_record_fail_no_request` delays only the record's syncs; without the fix it failed 74 requests.

### The p99 is missed on busy machines

The benchmark now reports the p99 of each whole stage, since the median second hides stalls.
[The performance page](release-0.3-figures.md#growing-and-shrinking) has four such runs with the fix. On three 8-core machines,
growing raised the p99 by 15 to 28%, and shrinking by 9 to 16%, without a failed request. The whole distribution shifts (the p90
by 6 to 10 ms in two of them) and no handover stands out, as when requests wait for a core: the 18 processes kept those machines 65 to
79% busy.

`perf` on an original node at 3,000 requests/s shows what the moves add. In 15 s, its CPU rose from 2.7 to 3.3 s, of which 0.55 s
were compactions, and its written bytes from 83 to 145 MB. Each move flushes the source's memtable once and the target's twice,
and every fourth flush rewrites the small store. That follows the number of moves, not their size, so it matters only for
tiny replicas. Sharing flushes between moves would roughly halve it, but makes each move wait seconds. It was not built.

The first run on 32 cores was meant to be the idle one, but its virtual cores waited 2,262 s for the host, against 4,042 s of CPU.
The p99 had doubled with 18 nodes and no move. Shrinking then had 1,080 timeouts and 192 refusals for unreachable replicas, none for the
clock, and the last stage recorded no write. No answer was wrong. Starvation is the likely cause, but it is not proven.
Two runs with `--loops 1` at a load average of 200 to 290 failed no request; their p99 followed the other
load (75.5 before and 101.4 growing at 3,000 requests/s; 121.1 and 87.3 at 6,000).

### One run on an idle machine

`make bench-growth ARGUMENTS='--repeats 1'` at commit `ce2c314`, 20,000 requests/s, on 32 cores. In 301 s they used 4,733 s of CPU
and waited 30.9 s for the host. No request failed. Cells are the write p99 in ms of the whole stage (of its worst second).

| Stage | Seconds | East | West | Europe |
| --- | --- | --- | --- | --- |
| Before | 15 | 66.3 (69.6) | 66.8 (70.1) | 86.5 (90.9) |
| Grow | 105 | 65.8 (84.5) | 65.8 (84.7) | 85.8 (109.1) |
| Doubled | 15 | 64.3 (65.3) | 64.1 (65.3) | 84.2 (85.0) |
| Shrink | 125 | 65.8 (76.0) | 65.8 (77.3) | 85.8 (95.7) |
| After | 15 | 63.4 (65.8) | 63.4 (66.0) | 83.5 (84.2) |

The first stage was the slowest. Against the fastest, the last, the moves add 3 to 4% to the p99. The worst second of growing is
20 to 21% above the worst second before it. The run was not repeated.

## Simulation

`simulate --scenario membership` passed 3,000 seeds with 8,542 changes of a simulated shard's assignment and 1,667 changes
of the time servers. Most removals hit spares, so the operator now picks active members: 300 seeds then had 2,859 and 691,
and passed too. It catches both planted bugs: finishing a move early, and two moves of one shard.

## Mistakes

- A leaving node departed as soon as the record named it nowhere. But the former target of a redirected move may hold one
  of the two copies of a write until the new target votes. Found by reasoning while writing the simulation, not by it.
  A node now departs only when its region has no running move.
- A move cannot be cancelled, because its target may already have fenced the source. If the target of a one-node region
  dies, the only other node is the source. Replication had no such case; it now treats it as a rebuild.
- The first tests on real processes hung: the load generator never learns of new nodes, so it could not read back through
  a region whose only node had been replaced. A stock driver now covers that part.
- With a limit on the number of down nodes alone, the last node to return from a long outage would be removed at once,
  because its delay has long passed. The delays now restart when a node returns from a long outage.

## Not done

- Balance counts replicas, not bytes or requests.
- A dead node's replicas are rebuilt without a rate limit, other than the transfer window and the store's write pressure.
- Nothing checks that the remaining nodes have the disk space for a removal.

## Replacing a node with few rows

A replacement took minutes whatever the data. Four moves ran at a time, and each move from a dead node first waited 5 s for it.

| Option | Verdict |
| --- | --- |
| A higher default limit | With replicas of 156 GB, the limit is the throttle. |
| No pace for any small replica | Growing from 9 to 18 nodes would then reach the write p99, as measured above. |
| **Targets report that their copy was below 2 MiB; a single leaving node's replicas then all move at once** | Chosen. Its handovers slow the same number of writes as before, in a shorter time. |
| **0.5 s instead of 5 s for a source that has been unreachable since the move began** | Chosen. |

`make bench-replace ARGUMENTS='--rate 900'`: 9 nodes, reference WAN, 5 MB per node, one run each at a load average of 30 to 100.
The two changes were not measured separately. No write failed.

| Old node | Release 0.3 | Now |
| --- | --- | --- |
| Live | 42.0 s | 17.4 s |
| Dead | 138.0 s | 7.3 s |

## The protocol as built

### Changes of the record

| Change | Fields |
| --- | --- |
| A node registers | A `Member` in state `SPARE` is inserted. |
| `node add`, `node remove` | Its `state` becomes `ACTIVE` or `LEAVING`. |
| A move starts or is redirected | `incoming_ids[region]` is set, and `move_counts[region]` is incremented. A shard has at most one move. A move that is redirected to `node_ids[region]` is a rebuild. |
| A move finishes | `node_ids[region]` becomes the target, and `incoming_ids[region]` zero. |
| The time servers change | `time_servers.epoch` is incremented with each of: `next_node_ids` is set; `is_joint` is set; `node_ids` takes its place. |
| `recover --remove-absent-nodes` | Members become `DEPARTED`, and `node_ids` and `move_counts` change without a move. Without a quorum, the revision grows by 100,000. |
| A leaving member holds nothing | Its `state` becomes `DEPARTED`. Once it is down, its id moves from `members` to `removed_node_ids`. |

### Rebalance (protocol 5, shard 0)

Twice a second, the target of a move whose replica votes sends a `MoveReport` to the live, active member with the lowest
id. That member finishes the move if `move_count` equals the record's. There is no reply.
