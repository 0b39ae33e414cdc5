# K1586: `node replace` of a leaving node checks no space

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `tests/regression/membership/test_refused_member_changes.py`

## Symptom

A spare with a full disk was accepted.

## Cause

The check skipped every removed node that was not active.

## Fix

It includes leaving nodes. A repeated command still passes, because it adds no move.

## Cost

None.
