# K46: A node that is cut off denies an existing table

- **State:** fixed
- **Found by:** a model tester of the catalog
- **Test:** `tests/regression/tables/test_stale_schema.py::test_cut_off_node_denies_no_existing_object`

## Symptom

On a node that was cut off, `DESCRIBE TABLE` said "not found" and `system_schema.tables` omitted the table at `QUORUM` (P3.7, P11.1).

## Cause

Every catalog listing fell back to the nearest replica after one second, so that drivers can connect.

## Fix

The fallback is now a parameter, which only system tables at `ONE` and `LOCAL_ONE` pass. `LIST ROLES`, `LIST PERMISSIONS` and the
fence collector's search for running restores had the same fallback, and now read strongly too.

## Cost

`DESCRIBE`, `LIST` and schema reads at `LOCAL_QUORUM` or above fail without a quorum of each shard that they read.

## Evidence

The test failed without the fix. The reproduction held in 3 of 3 runs.
