# K86: `recover` prints a false time of completeness

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_returning_copy.py`
- **Known issue:** `recover --discard-conflicts` reports that no write is lost, although it deletes the only copy of earlier writes.

## Symptom

The command said "lose no write", and deleted 100 rows from before the printed time (RECOVER.2).

## Cause

The time is the closed timestamp, which advances over the entries that an earlier recovery skipped.
