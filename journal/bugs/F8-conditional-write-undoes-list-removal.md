# F8: A delayed conditional write undoes a later removal from a list

- **State:** fixed for writes with a timestamp; the rest is [K1306](K1306-unstamped-append-passes-barrier.md)
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterRemoval`, `ConditionalAssignmentDoesNotUndoLaterDeletionByIndex`

## Symptom

`l = l + ['x'] IF EXISTS` is delayed, a later `l = l - ['x']` is acknowledged, and the `x` returns (CAS.5).

## Cause

The order check looked only at stored cells, but a removal by value stores nothing for the elements that it has not found. Only its barrier records it, and
acceptors reported just the barriers above the ballot.

## Fix

A removal's barrier carries hashes of its values, and a conditional write those of the values that it stores. A deletion by index, and a conditional write that does not
just append, add a hash for the list's indexes. A promise reports the removals since the earliest start of the round's operations, and an operation is superseded if one
with a matching hash started over 50 ms after it. An acceptor that has forgotten its barriers reports a hash that matches all.

The first attempt superseded an operation after any edit of its list. That starves conditional appends beside removals of other values, which
`test_starvation_by_list_removals.py` forbids.

The report belongs in the promise, not in the answer to the barrier. An edit raises its barrier and then reads the promise, so one of the two finds the other.

## Cost

Such a conditional write gets `WriteTimeout`. With over 64 values on either side, or just after a replica restarts or moves, any values count as equal.
No new format; both coordinators, the proposer and its quorum must run release 0.7.
