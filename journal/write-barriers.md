# Write barriers: a conditional write sees every lower write

## Problem

[K441](bugs/K441-delayed-write-below-conditional-write.md): a plain write that its origin had logged, but not yet sent, took effect below a
conditional write or a list edit that had missed it. A second read 50 ms after the ballot and a check after each slow write only kept such a write
from being acknowledged. The check also used one ballot per shard, so conditional writes in any table slowed plain ones.

## The rule

A reader at version X calls all three origins. Each records X with the cells that the reader uses, and returns the position of its stream.
A lower write of those cells is then either at or below a position, for which the reader waits, or refused before it is logged. A silent origin's
stream is sealed by the other two.

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a barrier cover? | The footprints of its operations | The partition. A refused write waits for the decision, by which time the next round has a higher barrier, so any stream of conditional writes would starve delayed writes of other rows (K260, K296). |
| How does a write pass the barrier of a round that decided nothing? | It reserves its cells, checks the decisions up to that ballot, and is resent with it. An origin leaves the operations on reserved cells out of later barriers, and reports those cells. | Refusing it: the rounds of an operation that waits for a reserved cell would refuse the writes of its other cells. |
| What survives a restart or move? | One logged maximum per shard, below which the origin refuses all writes. The coordinator then tries the other two. | A bound from the clock. It needs no log record, but refuses about 200 ms of writes after every start and move, also in clusters without conditional writes. |
| When does a ballot raise it? | One round trip before the clock passes the ballot | With the prepare, which refuses more writes of slightly delayed clients. At the ballot, which was built first: it ends a round trip later, when conditions read more higher writes ([K600](bugs/K600-condition-skips-earlier-batch.md)). |
| Logged batches | Their intents are refused like writes. The reader scans the shard's live intents. | Reservations alone, which are in memory. |

The scan can miss a batch: its part follows one origin's position, and the removal of its intent precedes the scan. Each removal therefore stamps a
row of the intent store, and a reader that finds it newer than its barrier adds a strong read. Delaying removals would keep finished batches in the
way of conditional writes, and tracking intents in memory would not survive a restart.

At first only applied writes waited for the barrier, on the guess that a refutation can be ordered before any write that it misses. That fails once a higher
write of the row is acknowledged, as a fault test showed in 4 rows. A `SERIAL` read still has no barrier, because reads would then make plain writes fail.

A late plain write no longer reserves. The reservation was 12 messages in the path that an overload amplifies, and the barrier refuses the same writes.

## Checks

The `cql` simulation's model now requires each conditional write and list edit to see all earlier writes, acknowledged or not. That found
[K510](bugs/K510-index-error-after-later-delete.md), and two errors of the model. It counted the assignment of a list as undoing the removal of an element, and it
required an edit to see a superseded late write, which is never logged.

The longer rounds also exposed a livelock in `SerialStallTest`, with 3 of 440 writes applied. An operation that expired at its coordinator had no verdict, so
the proposer returned its successors until they expired too. The coordinator now sends it once more, to be refused with a verdict.

Six planted bugs are each caught, three of them by random `cql` seeds with faults.

## Measurements

One run on the reference WAN with a version lead of 100 ms, on three cores of a shared machine with a load average near 150. The old code was not run beside it.

| Check | Result |
| --- | --- |
| Uncontended conditional insert, median of 9 | 204 / 215 / 232 ms in east / west / europe |
| 378 races with a plain write, from 60 ms before to 40 ms after | No violation, and no refusal of either |
| `SERIAL` read just after a conditional write, median | 469 ms, of which 300 are `kSettlementDelay` |

The accept phase starts once the barrier has ended, which is timed for the clock to pass the ballot. With a shorter lead, the farthest round trip and the nearest
one remain: 140 ms in east.
