# K84: Repeating an interrupted merge leaves two voters different

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_rows.py`
- **Known issue:** If the returning node fails during a merge and `recover` is repeated without it, the two remaining replicas can return different rows.

## Symptom

`QUORUM` reads through two nodes returned 1,500 and 0 rows (RECOVER.1, P5.2).

## Cause

Both copies had the sealed vectors, so the planner took them for equal.
