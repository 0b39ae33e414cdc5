# K42: A timed-out TRUNCATE or DROP erases later writes

- **State:** fixed
- **Found by:** model testers of the catalog and of request histories
- **Test:** `tests/regression/membership/test_interrupted_removals.py::test_failed_removal_keeps_later_rows`

## Symptom

A `TRUNCATE` or `DROP TABLE` timed out during a partition. The other regions acknowledged new rows, which vanished when the
partition healed, even 200 s later (BRIEF.2, P3.6, P9.1). `DROP KEYSPACE` did the same.

## Cause

The first Paxos update of a removal was also its irrevocable decision, and writes stopped only at the later fence. A value that
one replica had accepted was completed when that replica returned. A decided value whose coordinator had failed was fenced
up to 12 s later. Writes were acknowledged in both intervals.

## Fix

A removal first decides a revocable write block and writes its revision floor to every shard. Only then does it propose the removal.
A writer cannot proceed until it has cancelled the block, and that decides the revision for which the removal was proposed.
If the floor is complete more than 1.5 s after the statement's start, a search of the stopped tables must find no later write.
A truncation is ordered at the time at which the writes stopped, so a write that waited for it enters the new generation.

Every request now guards its keyspace's revision, so that one floor stops all tables of a keyspace.

For `ALTER` and role statements, acceptors now follow a revision from its prepare on. One of any two replicas has seen
that prepare, so they settle the revision without the third.

Two leads were fixed with it. A local read could cache a descriptor in the state `TRUNCATING`, and a removal that another node
had finished returned before the caches were notified.

Testers found four faults in the first version: K161, K162, K165 and K166.

Rejected without building them: a deadline in the value is unsafe, since a value that may be decided must be completed. Settling
on prepare alone leaves the 12 s. Truncation by version needs a new store format, and does not help `DROP`.

## Cost

A removal takes a third Paxos update and a second write to all shards. Requests for the table wait during that time, and for
2 s if its coordinator fails. A removal that cannot reach every shard is now cancelled; it used to be finished later. A slow removal of a table
with continuing writes gets `WriteTimeout`. Each request and logged write carries about 11 more bytes, and a
dropped keyspace keeps one floor row per shard. `ALTER TYPE` makes the requests of all tables in its keyspace plan again.

It needs no new format. It protects the writes and statements that nodes of 0.5 coordinate; older nodes ignore blocks.

## Evidence

All six cases of the test failed without the fix, and pass with it. Both reproductions held in 3 of 3 runs. `DelayedChangeTest` scripts the
single steps. Five unit tests that abandon a removal now do so after its decision instead of after its first update.
