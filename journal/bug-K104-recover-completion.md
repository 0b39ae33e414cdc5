# K104: `recover` waits for a day, or reports success too early

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recover_completion.py`, `tests/regression/test_recovery_without_clock.py`
- **Known issue:** `recover` can wait until its timeout although the shards serve, or report success while the clock is stopped or a node's reads time out. Run it again, and restart that node.

## Symptom

The command counted a new conflict as a running copy, missed a time jump that its own remedy revealed, and left a node whose
reads timed out (RECOVER.1, RECOVER.2, P14.4).

## Cause

It diagnosed only once, and waited until the planner had no plan. Without a clock, it sealed the streams below that node's
read floor.
