# K120: `inspect` passes a directory that start-up discards

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/damage/test_inspect_of_damaged_manifest.py`

## Symptom

`inspect --verify-log` exited with 0, and the next start moved the disk to `lost/` (OPS.9).

## Cause

It read only `CURRENT`, not the `MANIFEST`.

## Fix

`inspect` checks the records of the `MANIFEST` and its mirror with the code that a start uses to restore them. It does not
notice if both are truncated at the same record boundary.

## Evidence

The tests failed before the fix, and pass with it.
The original reproductions held in 3 of 3 runs.
