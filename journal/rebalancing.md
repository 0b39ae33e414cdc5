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

**No run shows the target of 10%.** The p99 follows the load average: in the third run, shrinking is faster than the idle
cluster was before it. In the first, the idle doubled cluster is as slow as the stages with moves, which
points at the machine and at forwarding (the load generator keeps using the first nine nodes) more than at the moves. In
the second, the failures (19,708 for an unsynchronized clock, 4,790 timeouts) fell into one minute in which a build and
20 simulation processes started and some task waited for the disk 75% of the time. That is the likely cause, but it is not proven.
One suspect in the product: a time server's ceiling is written by the same thread as each revision of the record, and
waits behind it. The benchmark has to be repeated on a quiet machine.

One attempt on an idle machine (`a0ed4d5`, `--repeats 1 --loops 1 --steady-seconds 10`) gave no figures: a timeout of 270 s ended
it before its report, in an unrecorded stage. The paced moves and the steady stages alone need 220 s.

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
- A dead node's replicas are rebuilt without a rate limit.
- Nothing checks that the remaining nodes have the disk space for a removal.
