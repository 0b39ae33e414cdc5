# K104: `recover` waits for a day, or reports success too early

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_recover_completion.py`, `tests/regression/recovery/test_recovery_without_clock.py`

## Symptom

The command counted a new conflict as a running copy, missed a time jump that its own remedy revealed, and left a node whose
reads timed out (RECOVER.1, RECOVER.2, P14.4).

## Cause

It diagnosed only once, and waited until the planner had no plan. Without a clock, it sealed the streams below that node's
read floor.

## Fix

The command waits only for shards that are being copied. It then diagnoses again, until there is a clock and no problem.
Streams are sealed at the highest estimate of the time on any running node.

## Evidence

Three tests failed before the fix. `test_node_that_read_lost_entries_reads_again` failed on release 0.4, but had already
passed once just before the fix. All four pass with it.
The original reproductions held in 3 of 3 runs.
