# K84: Repeating an interrupted merge leaves two voters different

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_merge_of_rows.py`

## Symptom

`QUORUM` reads through two nodes returned 1,500 and 0 rows (RECOVER.1, P5.2).

## Cause

Both copies had the sealed vectors, so the planner took them for equal.

## Fix

The planner merges the kept copies whenever their fork counts differ, or an earlier merge is incomplete. In the latter case
it also reports that writes may be missing.

## Evidence

The tests failed before the fix, and pass with it.
The original reproductions held in 3 of 3 runs.
