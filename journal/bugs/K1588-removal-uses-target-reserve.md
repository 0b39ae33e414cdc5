# K1588: `node remove` accepts a target that would then refuse writes

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `tests/regression/membership/test_second_removal_space.py`

## Symptom

A removal was accepted although its target had less free space than the 256 MiB below which it refuses writes.

## Cause

The check compared the estimate with all free space.

## Fix

It adds that reserve, for the automatic replacement too.

## Cost

A volume under 2 GiB has a smaller reserve, so the check is too strict there.
