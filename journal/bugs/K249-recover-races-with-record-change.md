# K249: `recover --remove-absent-nodes` fails when a node changes the cluster record

- **State:** fixed
- **Found by:** one failure of `tests/fault/test_time_servers.py::test_operator_replaces_a_lost_majority` on a loaded machine
- **Test:** `tests/regression/recovery/test_recover_record_race.py`

## Symptom

The command ends with "the cluster record has changed meanwhile; run the command again". It loses nothing.

## Cause

The removal is a compare-and-set on the record that the command has surveyed, and the nodes change that record by themselves.

## Fix

If the revision has changed, the command surveys again. It repeats the removal only if that has the confirmed consequences.

## Evidence

The test failed without the fix, and passed in 3 of 3 runs with it.
