# K1307: Two writes without timestamps that waited in one paused node can change their order

- **State:** partly fixed
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** `tests/regression/write_order/test_uncertain_arrival.py`, `UncertainArrivalTest.WriteDoesNotUndoLaterOneOfAnotherPausedNode`

## Symptom

An `INSERT` undid a `DELETE` that another connection had sent to the same paused node 0.2 s later, in 8 of 8 rows (P9.1). Each had a request behind it. Release 0.6 has this too.
So did a `DELETE` that waited in another paused node, and one with a timestamp.

## Cause

Both were checked before either was logged, so the arrivals of the requests behind them decided.

## Fix

Each [claims its interval](../arrival-claims.md) at two acceptors, and the second of two conflicting claims is refused. An origin that has a claim also refuses a conflicting write with a version in its interval.
[K1460](K1460-origin-without-claim-accepts-delayed-write.md) remains, and during an upgrade [K1466](K1466-old-acceptor-grants-conflicting-claims.md).

With eight clusters on three busy cores, a later write with a timestamp that had waited in the same paused node still lost, in one of four clusters before the
[index of claims](K1462-claims-are-compared-pairwise.md) (45 of 13,568 pairs) and in one of four after it (31 of 13,632). The cause is not traced.
It may be a write that is still uncommitted during the search ([F9](F9-paused-node-dates-unstamped-write-late.md)).

## Cost

As for [K1306](K1306-unstamped-append-passes-barrier.md). The refused write is the one that reaches the replicas second, so it can be the one with a timestamp.
