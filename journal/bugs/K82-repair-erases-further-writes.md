# K82: A table repair erases the returning copy's further writes

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_recovery_with_damage.py`

## Symptom

With one old table file of the returning copy truncated, its 300 further rows were gone after the merge (P12.1).

## Cause

The repair replaced the range from a peer whose sealed vector covers entries that it never had.

## Fix

A merge takes what remains of known damage ([K83](K83-planner-ignores-damage.md)). For damage that is found later, a
repair merges instead of replacing until its source has merged all forks of this replica.

## Cost

Such a repair can restore a deleted row that the damage uncovered.

## Evidence

The test failed before the fix, and passes with it. No test isolates the second half.
The original reproduction held twice; twice more its set-up failed, because a compaction had replaced the file.
