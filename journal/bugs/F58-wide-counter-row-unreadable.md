# F58 and F59: A row of busy counters cannot be read, above all while a node is down

- **State:** fixed
- **Found by:** two testers (models)
- **Test:** `CounterFoldTest.ReadCostDoesNotDependOnUnfoldedTime`, `CounterFoldTest.ReadInFormat5VisitsOnlyTheSelectedCounter`

## Symptom

With 800 counters in a row and 10 updates per second, every read of one counter timed out after 40 s (F58). With a node down, so did reads of narrower rows (F59).

## Cause

A read loaded a sum for each counter of the row and each unfolded 66 ms, and sought between any two. Nothing folds while a replica is absent.

## Fix

A read visits only the selected counters, and one [running sum](../running-sums.md) of each.

## Cost

Running sums need format 6. Before the finalization, a read passes 15 sums per selected counter and unfolded second, in one scan.
