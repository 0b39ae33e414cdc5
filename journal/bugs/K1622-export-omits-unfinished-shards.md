# K1622: An export omits the shards of an unfinished rebuild without a warning

- **State:** fixed
- **Found by:** a tester (a model). Release 0.6 has it too.
- **Test:** `tests/regression/recovery/test_incomplete_export.py::test_export_and_its_restore_name_the_missing_shards`

## Symptom

A node that was killed during its rebuild exported 97 of 3,000 rows. The export and its restore exited with 0, and printed no warning (EXPORT.1).

## Cause

The export takes only complete copies, and did not list the others. Its warnings about damage did not reach a later restore either.

## Fix

The export names each assigned shard without a complete copy. The manifest keeps every warning about missing rows or values, and `restore` repeats them.

## Cost

None.
