# K1580: `node replace` with swapped arguments removes the spare for good

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `tests/regression/membership/test_refused_member_changes.py`

## Symptom

`node replace SPARE --with OLD` exited with 0, and the spare's id could never be used again.

## Cause

The command checked only that both nodes are of one region.

## Fix

A spare cannot be the replaced node. `node remove` still removes one.

## Cost

None.
