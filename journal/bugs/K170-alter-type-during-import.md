# K170: An import succeeds without the values of a field that the source has gained

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `tests/regression/imports/test_import_faults.py::test_copy_fails_if_type_of_source_gains_field`

## Symptom

After `ALTER TYPE ... ADD` in the source, a running copy did not report the changed column (IMPORT.3).

## Cause

The schemas were compared only at the start.

## Fix

The types of every page are checked, and the columns again after the comparison.

## Cost

A schema change makes a running copy fail. Repeat it once both sides are equal.

## Evidence

The test failed without the fix and passes with it.
