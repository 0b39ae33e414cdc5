# K1585: `node add` reports a balanced cluster although the new node has no replica

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/membership/test_refused_member_changes.py`

## Symptom

With the region's only node down, the command exited with 0.

## Cause

The planner moves nothing from an active node that is down, so no move was due.

## Fix

The command exits with 1 if an added node has no replica while moves wait for a down node.

## Cost

None.
