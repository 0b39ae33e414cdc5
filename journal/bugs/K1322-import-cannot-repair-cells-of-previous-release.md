# K1322: `import copy` cannot finish a backfill table that release 0.6 began

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `tests/upgrade/test_import_releases.py`; the expected failure is `tests/upgrade/test_import_releases.py::test_copy_imports_row_that_the_previous_release_has_deleted`

## Symptom

Each repetition exited with 1, and a list with a doubled element stayed `[1, 2, 3, 3]`. The fix of F29 caused this.

## Cause

A repair had the clock reading 0, and lost to the cells of release 0.6 at about 1.8e12.

## Fix

The repair of a row that has such a cell uses the versions of release 0.6. F29 therefore remains for that row.

## What remains

A read shows no tombstones. If a repair of release 0.6 has deleted all imported cells of a row, and the source later gains cells that no dual write brings, the copy reports the row as different and exits with 1.
