# K1322: `import copy` cannot finish a backfill table that release 0.6 began

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/upgrade/test_import_releases.py`

## Symptom

Each repetition exited with 1, and a list with a doubled element stayed `[1, 2, 3, 3]`. The fix of F29 caused this.

## Cause

A repair had the clock reading 0, and lost to the cells of release 0.6 at about 1.8e12.

## Fix

The repair of a row that has such a cell uses the versions of release 0.6. F29 therefore remains for that row.

A read shows no tombstones, so a row whose cells a repair of release 0.6 had deleted stayed missing. If an import leaves a row different, the command now exports its stored record,
and uses the versions of release 0.6 if its tombstone has one. Using them for every such row was rejected: the import would undo an application's delete with a small timestamp.

## Cost

Up to six requests for each row of a backfill table that stays different after its import.
