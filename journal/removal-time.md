# One removal time for TRUNCATE and DROP

## Problem

K6, K277, K334, K335, K339, K363, K368, K377 and K378 are one question with several answers: which writes precede a removal?

- The tolerance was 200 ms for `TRUNCATE` and 1.5 s for both drops, and only `TRUNCATE` paused the writes.
- A generation's start was a version or a clock reading, told apart by a flag. Coordinators compared either the write's version or
  its arrival with it, and a recovered batch added a margin of 250 ms.
- A removal could be decided with a time in the future. Every path that finished one then needed its own wait: the statement's,
  a joining `TRUNCATE`'s, an overtaking `DROP`'s. `CREATE TABLE` was the next path without one.

## Rule

Each removal has a removal time R, which is a version: that of a write that starts when the floor has stopped the writes, but at
most the statement's version plus 200 ms.

1. The old stores hold no acknowledged write above R. If the limit of 200 ms applies, a search shows that, or cancels the statement.
2. R is stored only after the cluster time has reached it. That also holds for a statement that joins or overtakes a truncation.
3. The next generation starts at R or later, also after a drop of the table or keyspace. A write precedes it if and only if its version is at most that start.

Rule 2 moves the wait before the decision. Whoever finishes the removal, be it a replica, a `CREATE`, a request or a node of
release 0.5, needs to know nothing. No step uses the version lead's value: R comes from the node's own version assignment, so a lead of 2 ms
only shortens the wait.

Deleted: the tolerance parameter, `is_version_bound`, the second comparison, the batch margin, `join_truncation` and `finish_removal`.

## Beside release 0.5

| Removal | Write | Result |
| --- | --- | --- |
| 0.6 | 0.5 | R has passed before the answer, so a later write arrives after it and is kept. A write that arrives during the statement is still compared by its arrival (K277). |
| 0.5 | 0.6 | The start may lie in the future, but not above the version of a write that follows the answer. A write at or below a future start is refused, not discarded. |

`is_version_bound` was never released. Release 0.5 would have kept a stale `true` while overwriting the time, so it would have needed format 5.
Comparing versions for every generation made it unnecessary.

Release 0.5 ignores the pause of a keyspace. Keeping 1.5 s for `DROP KEYSPACE` until format 5 would have kept K6 and a second rule. The statement
is instead cancelled if such a node acknowledges a later write.

## Cost

A drop that needs over 200 ms to stop the writes, as every one does on the reference WAN, now runs the search, after the wait of 550 ms for
conditional writes. A `TRUNCATE` already did. Medians of three, in ms, with three nodes on a loaded machine and the Python driver's refresh:

| | Before | After |
| --- | --- | --- |
| `TRUNCATE` | 1,519 | 1,657 |
| `DROP TABLE` | 1,254 | 1,752 |
| `DROP KEYSPACE` | 1,735 | 2,221 |

## Options

| Option | Verdict |
| --- | --- |
| Add the wait to `CREATE TABLE` (K377) | A fourth copy, and replicas that finish a removal would still lack it. |
| Wait for the statement's version before its first step | Simpler, but adds the lead to the time until the writes stop, and then a second lead. |
| Always search, with R fixed at 200 ms | One path fewer, but every removal on one machine would take 550 ms instead of about 70. |
| Let a drop remove whatever precedes its answer | Linearizable, but a client that has given up on a stalled `DROP` would lose later writes. |
| Write the floor first, beside the decision of the block | Not built. The writes would stop after one round trip, within the 200 ms, so a healthy statement would need neither the pause, the wait for conditional writes nor the search. A writer that meets a floor above every decided revision must then decide that revision itself. Release 0.5 does not, so it needs format 5. This is the way to a removal in under 1 s. |

## Skipping the wait for conditional writes

The wait of 550 ms was the largest part of a removal. It exists because a conditional write's commit has no guards, and its coordinator checks them again only after 500 ms.

In format 5 the statement asks all replicas which tables their proposers are deciding writes for, and waits only if one is its own, or a replica does not answer.
A write that a proposer has answered is committed, so the search finds it. One that is submitted later meets the floor. One whose first proposer failed or moved is
in neither group, so its coordinator now always checks the guards again. The question costs 768 calls and the round trip to the farthest region.

| `make bench-operations`, median of 3 in ms, one run on 3 loaded cores | Before | After |
| --- | --- | --- |
| `TRUNCATE` | 1,619 | 1,217 |
| `DROP TABLE` | 1,506 | 996 |

[Later changes](schema-round-trips.md) overlap these steps. Here the target of 500 ms was missed: three Paxos decisions and two broadcasts remain, in sequence. Halving the 500 ms instead would have gained 275 ms, and cost every contended conditional write a round trip.
