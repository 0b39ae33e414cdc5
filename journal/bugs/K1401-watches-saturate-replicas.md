# K1401: Watches of large late writes saturate both remaining replicas

- **State:** fixed; never released
- **Found by:** a tester (a model) of the [successor watch](../silent-node.md)
- **Test:** `SuccessorWatchesTest.LargeWatchEndsAfterAFewPartialOverwrites`

## Symptom

Beside a paused home replica, one map got 500 small writes/s and 60 late ones of 250 elements. In 8 s the other replicas used 5.4 to 8.3 CPU seconds instead of 1.8 to 2.5,
62 to 75% of the small writes got `Overloaded`, and another table's p99 was 1.8 to 3.2 s.

## Cause

Each applied entry decoded the mutation of each overlapping watch again.

## Fix

A watch ends after comparisons of 8 KiB. The tester's script then took at most 2.1 CPU seconds, no small write failed, and the other table's p99 was 0.28 s.

## Cost

The search must find a successor that follows two partial overwrites of a 4 KiB write, or about thirty of a small one.
