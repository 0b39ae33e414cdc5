# F29: Imported cells beat writes with small `USING TIMESTAMP` values

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/imports/test_import_beside_small_timestamps.py`

## Symptom

An application that uses revision numbers as timestamps lost every update and delete of an imported row.

## Cause

An imported cell had the time of its read in milliseconds as its clock reading, about 1.8e12. A table in backfill mode accepts lower values.

## Fix

In a backfill store, an imported cell has the clock reading 0, and the time of its read as its writer id. Later reads still beat earlier ones, and no format changes.

Refusing small timestamps in imported tables would have needed a mark in the descriptor, and would have kept such applications from migrating.

## What remains

A value that is written `USING TIMESTAMP 0` loses to an imported cell; a delete wins. Cells that release 0.6 has imported keep their versions.
