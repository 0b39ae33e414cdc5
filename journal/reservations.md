# Reservations: slow plain writes beside conditional writes

## Problem

A plain write has the version of its timestamp. A conditional write assumes that every lower version has reached a replica 50 ms after
its ballot, and a list edit assumes that it reads every lower version. Both fail without a fault: a list edit, a logged batch and a late
write reach the replicas one to four round trips after their versions, and a decision commits two round trips after its ballot.

K230, K262, K327, K358 and K360 each added a check after the write: a search for overwrites, rules for each kind of list change, a marker
tombstone, a scan of the whole list, and a second read. Each left a case (K372) or broke one (K373). They also shared two defects. The
write's own tombstones hid the evidence, and a detected conflict was already stored (K440).

`test_serial_order.py` measures it. It races 11 plain statements with 6 conditional ones at 9 offsets, and compares each result with those of
running the statements in turn. With all those checks, no order explained 23 of 216 list edits, 22 of 216 batches and 14 of 162 late writes.

## Options

Only the last was built.

| Option | Problem |
| --- | --- |
| Run a list edit through its partition's Paxos instance | A batch across partitions cannot use it, so K440 remains. The coordinator resolves the indexes, so concurrent edits of one list would refute each other. Edits would get the 1 MiB limit, lose the version of their timestamp, and take 300 ms. |
| The acceptors' vectors, and a guard that compares columns | It saves the second read, but still detects the conflict after the write. An edit still misses a lower ballot. |
| Origins refuse versions below a promise | It needs all three promises, and a committed batch cannot be refused. |
| Store a conditional write just above what it has read | An unseen write would win, which is a serial order for two statements. But TTLs, backups, closed timestamps and purging all rely on recent versions. |
| Rounds read the intents of batches | Durable, but a batch that a round has missed is committed by then. It does nothing for edits and late writes. |
| **A slow write reserves its cells at the acceptors** | One more round trip for it |

## The rule

A reservation and a prepare each reach two of three acceptors, so one acceptor has both, and reports the earlier to the later.

- A round that learns of a reservation leaves the operations that would test or change its cells for the next round.
- A write that learns of a ballot waits for its decision. If that is above the write's version and has used its cells, the write is
  refused before it has any effect. A list edit reads only then, so it sees all lower decisions.

A round never waits inside its ballot. The first design did, and could deadlock when two acceptors saw the two in opposite orders.

Conflicts are judged by **footprints**: ranges of rows with masks of columns. Each decision stores its own, so no later write can hide
it, and the check reads no user data. Whole partitions were too coarse: K260 and K296 run both kinds of write continuously on other rows and columns.
What a condition only tests was left out at first, which [K460](bugs/K460-conditional-removal-misses-held-batch.md) showed to be wrong.

The proposer also consults its own acceptor just before it decides. Safety does not need that, but a reservation that lost the race by a
few milliseconds then delays the conditional write instead of being refused.

Reservations are kept in memory, so they cost no sync and need no format. A write with an unknown outcome does not release its own. That ends when
the closed timestamps pass its version, which covers the recovery of a batch, or after 30 s, since no timestamp closes while a replica is down.

From format 5 on, [barriers](write-barriers.md) give the safety, and reservations only avoid refusals. Format 4 keeps the check after the write.

## List edits beside other plain writes

The simulation from the CQL frame then showed the same race without any condition (K443), so reservations also meet each other.
An edit names the lists that it reads. It waits while a lower version has reserved them, and a lower write that finds it is refused. An acceptor
remembers a committed edit for 10 s, longer than a lower write can be admitted. Removals by value form one class that needs no order, and updates
by index another; otherwise 100 concurrent updates of one list would run in turn (K178).

An edit reserves only after the version lead. Reserving at once hid that round trip, but would refuse every lower batch that is still crossing the WAN.

## Results

In one run on the reference WAN, every result of the extended test had a serial order. The table counts the statements that were refused.

| Beside | List edits | Logged batches | Writes that are 0.3 s late |
| --- | --- | --- | --- |
| A conditional write | 0 of 216 | 0 of 270 | 17 of 216 |
| A list edit | 6 of 108 | 2 of 135 | 18 of 108 |

No conditional write failed. A list edit, a logged batch and a late write take one more round trip, and a removal by value also the version lead.
The round trip could overlap with their first read, which would be repeated only if an acceptor reports a ballot; that was not built.
