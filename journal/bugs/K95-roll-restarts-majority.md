# K95: `upgrade roll` believes one cut-off node and restarts both serving regions

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_roll_safety.py::test_roll_does_not_restart_the_majority_that_its_reporter_cannot_reach`

## Symptom

With `--admin` in a region that was cut off, one batch held all nodes of both other regions (P4.5).

## Cause

Nodes that the reporting node could not reach counted as down, and were restarted without a check.

## Fix

The command asks such nodes itself, and waits if one answers. It may be cut off too, so while shards have no quorum it
restarts a silent node only if the connection is refused.

## Cost

While shards have no quorum, a hung node or a machine that is off stops the roll.

## Evidence

The reproduction, which rolls to 0.4 by name, held in 3 of 3 runs, and in one run to 0.5. With the command cut off too,
the test failed without the second rule. The other case fails on 0.4. Both pass now.
