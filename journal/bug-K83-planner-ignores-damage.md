# K83: The recovery planner ignores damaged table files

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_with_damage.py`
- **Known issue:** With a bad block in the only current copy, `recover` never finishes, and may delete an older copy that holds the row intact.

## Symptom

One flipped bit in the survivor left its shard without a quorum for good, and an old copy with the intact row was deleted
(P12.1, P12.4).

## Cause

Copy reports omitted damage. A snapshot fails on a damaged range, whose repair needs a voting peer, which needs the snapshot.
