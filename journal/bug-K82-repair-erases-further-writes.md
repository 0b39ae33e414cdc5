# K82: A table repair erases the returning copy's further writes

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_with_damage.py`
- **Known issue:** If a copy that `recover` merges has a damaged table file, its repair can erase intact rows that only this copy holds.

## Symptom

With one old table file of the returning copy truncated, its 300 further rows were gone after the merge (P12.1).

## Cause

The repair replaced the range from a peer whose sealed vector covers entries that it never had.
