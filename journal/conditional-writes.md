# Conditional writes: Paxos per partition, beside the replication streams

Conditional writes must be linearizable, take two WAN round trips, make progress with 50 clients on one key, and cost plain writes nothing.

## Options

The rejected options were not built.

| Option | Problem |
| --- | --- |
| A leased leader per shard | One round trip in the leader's region, but a failover waits for the lease, and plain writes of other regions still need a strong read. |
| The catalog's registers | Three round trips, and a permanent row per key. |
| Paxos from each coordinator, as in Cassandra | Contending ballots preempt each other. |
| **Paxos from the region's replica, with batches, and one proposer under contention** | Chosen. |

## Details that cost or saved a round trip

- The strong read runs beside the prepare.
- The proposer votes first, so its nearest peer knows that the decision is chosen, and commits it. The commit returns with that vote.
- Once origins sent entries before their sync and delayed confirmations, that commit came late. The uncontended p50 rose from
  125/125/165 ms to 140/144/186 ms, and contended appends fell from 170/s to 119/s. Decisions, and batch parts with them, are now confirmed
  at once: 130/129/171 ms and 178/s. These are single runs on a loaded machine.
- A serial read also runs both phases. Skipping the accept when nothing is in progress was not built.

## Bounded state

An operation has a latest version, 1.8 s after its start, and its outcome is stored under a random id with a TTL of 2 s. Purging
follows closed timestamps, below which no acceptor votes, so no ballot can repeat an operation whose outcome is gone. An unsettled decision
holds the closed timestamp back. The price is that a conditional write can win over a plain write that starts within those 1.8 s.

An audit used that: an `INSERT IF NOT EXISTS` that a relay held for 0.3 s undid a later `DELETE`. The coordinator now runs the conflict
search of late plain writes before it proposes an operation that is over 50 ms old, and compares its start with the last truncation.
After a conflict it only reads serially, and answers "not applied" or `WriteTimeout`. Additions of different collection elements do not
conflict. A check at the proposer would also cover its queue and a failover, but would fail healthy contended writes; it was not built.

## Checks

| Check | Result |
| --- | --- |
| Porcupine, with three rounds of kills, pauses, partitions and wiped disks | 5,756 operations, 2,147 applied, 68 unknown: linearizable. A planted second winner is rejected. |
| Simulation, 1,500 seeds | All linearizable. In seed 1246, a replica on an old disk stayed `conflicting` and did not converge. |
| Four planted bugs | Each caught within 9 seeds |
| 30 seeds of 400 random statements against Cassandra 5.0.9 | Equal rows |
| cqlengine: `iff`, `if_not_exists`, batches | Pass (`tests/differential/test_frameworks.py`) |
| Spring Data 4.4.3 `@Version`, 8 threads of 25 increments | Balance and version 200, after 1,003 conflicts (the same file) |
| Liquibase | Not run: the Maven repository refused its Cassandra extension. |

The differential test first found one difference, which its generator now avoids: with conditions only on static columns, Cassandra's list
operations by index do not read the updated row. Tidemark's do.

## Memory

At first only the proposer's queue was bounded, at 16 MiB per loop. Four concurrent inserts of 8 MiB took nodes with a limit of 256 MiB to 616 MiB,
because a decision is copied into messages, log records and Paxos rows. Operations are now limited to 1 MiB, and operations, rows and decisions
have budgets that follow the memory limit.

## Comparison with Cassandra

A first comparison gave Cassandra an uncontended p50 of 202/213/245 ms, because its statements committed at `LOCAL_QUORUM`. At `ANY`, which
Paxos v2 permits, it takes 126/126/168 ms on an idle machine, against Tidemark's 124/124/164 ms.

## Comparison with Cassandra on an idle machine

`make bench-conditional ARGUMENTS="--duration 10"` compares three nodes on the reference WAN with Cassandra 5's Paxos v2. These are the ranges
of three runs, for clients in the first region, on an idle 32-core AMD EPYC machine.

| Workload | Tidemark | Cassandra |
| --- | --- | --- |
| 90 uncontended inserts/s | p50 123–124 ms, p99 145–154 ms | p50 126–128 ms, p99 149–207 ms |
| 50 clients increment one value | 4.0–4.1 applied/s, no errors | 0.1 applied/s, 96–97% errors |
| 50 clients add to one set, `IF EXISTS` | 194–198 applied/s, no errors | 0.7–1.8 applied/s, 94–98% errors |

## The protocol as built

This is release 0.4. The files of K5, K56, K57, K58, K114 and K140 have the later changes.

Each partition has a [Paxos instance](../docs/formats/conditional-writes.md) on its shard's three replicas. The replica in the
coordinator's region proposes:

1. It prepares a ballot. In the same round trip, it catches up with every acknowledged write.
2. If an earlier decision is accepted but not committed, it commits that one and starts again.
3. It evaluates the queued statements in order, on its own copy. Their changes and outcomes form one *decision*.
4. It accepts the decision and sends it to its peers. The nearest peer's vote is the second, so that peer commits the decision
   at once, as an ordinary replicated write.

A proposer that is preempted sends the partition's statements to the first region for 5 s. A coordinator that gets no answer
tries another replica, which finds the outcome by the statement's random id.
