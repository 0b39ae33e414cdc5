# K1307: Two writes without timestamps that waited in one paused node can change their order

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** `tests/regression/write_order/test_uncertain_arrival.py`, `UncertainArrivalTest.WriteDoesNotUndoLaterOneOfAnotherPausedNode`, `UncertainArrivalTest.WriteDoesNotUndoLaterOneThatAwaitsSync`

## Symptom

An `INSERT` undid a `DELETE` that another connection had sent to the same paused node 0.2 s later, in 8 of 8 rows (P9.1). Each had a request behind it. Release 0.6 has this too.
So did a `DELETE` that waited in another paused node, and one with a timestamp.

## Cause

Both were checked before either was logged, so the arrivals of the requests behind them decided.

## Fix

Each [claims its interval](../arrival-claims.md), and the second of two conflicting claims is refused. An origin that has a claim also refuses a conflicting write with a version in its interval.
During an upgrade, [K1466](K1466-old-acceptor-grants-conflicting-claims.md) remains.

With claims at two acceptors, a later write with a timestamp that had waited in the same paused node still lost, in 31 of 13,632 pairs. That was blamed on a lack of CPU time.
But the losses came in bursts, and two clusters that had started 4 s apart had theirs in the same 100 ms. They shared the disk, so a slow sync is the likely trigger, and slow syncs reproduce it in the simulation.
The later write was logged but not committed. The claim and the search need no disk, so they passed it ([F9](F9-paused-node-dates-unstamped-write-late.md)).
A claim is now [a barrier](../arrival-claims.md#the-claim-is-a-barrier), and waits for what the three origins have accepted.

## Cost

As for [K1306](K1306-unstamped-append-passes-barrier.md). The refused write is the one that reaches the replicas second, so it can be the one with a timestamp.
