# K1307: Two writes without timestamps that waited in one paused node can change their order

- **State:** open
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** none yet

## Symptom

An `INSERT` undid a `DELETE` that another connection had sent to the same paused node 0.2 s later, in 8 of 8 rows (P9.1). Each had a request behind it. Release 0.6 has this too.

## Cause

By the code: both are checked before either is logged, so the arrivals of the requests behind them decide.

## Fix

Not attempted. Proposed: register such writes in the node before their check, and refuse one of two that conflict and whose intervals overlap.

## Cost

None yet.
