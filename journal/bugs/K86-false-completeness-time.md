# K86: `recover` prints a false time of completeness

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_returning_copy.py`

## Symptom

The command said "lose no write", and deleted 100 rows from before the printed time (RECOVER.2).

## Cause

The time is the closed timestamp, which advances over the entries that an earlier recovery skipped.

## Fix

A plan that discards a conflicting copy says that it loses writes, and its time is unknown, as are those of the copies beside
a conflicting one. The confirmed summary also names the nodes whose copies are deleted.

## Evidence

The tests failed before the fix, and pass with it.
The original reproductions held in 3 of 3 runs.
