# K116: An import fails on a large row, and cannot be repeated after a kill in its last step

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/imports/test_import_faults.py::test_row_above_the_read_limit_is_compared`, `tests/regression/imports/test_import_faults.py::test_copy_that_was_killed_in_its_last_step_can_be_repeated`, `tests/differential/test_migration.py::test_row_above_the_read_limit_is_imported`

## Symptom

A row of 60 MiB failed the comparison with "too few replicas" (IMPORT.3). A repetition after "Resuming purging" was
refused, and most shards kept their hold (IMPORT.2).

## Cause

The comparison read whole rows. The copy refused to run if any shard had ended its import.

## Fix

An oversized row is read in cell ranges, which are bisected until they fit. If some shards have ended and all others are
copied, the command compares all and ends the rest.

## Cost

The bisection of a row above 17 MiB takes about two reads per bit that its cell positions share.

## Evidence

The tests failed without the fix and pass with it. Each reproduction held in 3 of 3 runs.
