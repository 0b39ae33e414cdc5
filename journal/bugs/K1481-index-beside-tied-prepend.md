# K1481: Two attempts of an update by index change different elements beside a prepend with their timestamp

- **State:** fixed, except for what remains of [K1273](K1273-overlapping-attempt-undoes-tied-write.md)
- **Found by:** the `cql` simulation, seed 3077 of `simulation_cql_timestamp_seeds`, after changes to the clock's polls had changed its history. It has not been reproduced on real nodes.
- **Test:** `DelayedStatementTest.UpdateByIndexDoesNotIgnorePrependWithItsTimestampOnAnotherNode`

## Symptom

A connection pipelined `l = [131] + l` and `l[0] = 133` with one timestamp. Two speculative attempts of the update succeeded on other nodes, and left `[133, 133, 132]` instead of `[133, 99, 132]`.

## Cause

An edit ignores the elements that a higher version has prepended. Between equal timestamps, the counters of two event loops decide that, so each attempt can get another order.

## Fix

An edit by index gets `WriteTimeout` without effect if another event loop has prepended to its list with its timestamp. An attempt that does not see that prepend at all still succeeds.

## Cost

Such an edit is also refused if the prepend is another client's, with the same microsecond.
