# K214: Before format 4, a merge undoes a TRUNCATE if the returning copy has truncated the table too

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

In format 3, the returning copy truncated a table and wrote a row. The serving side truncated it after the recovery. The
merge restores the row, although docs/recovery.md says that such rows stay deleted (BRIEF.5).

## Cause

Generations jump only in format 4 (`advance_removal` in `src/catalog/table_operations.cc`), so both sides use generation
2. `merge_table` (`src/catalog/history_merge.cc:160`) compares only the numbers, and not `generation_start`.

## Fix

The [base](K211-merge-after-long-history.md) shows whether the serving side has truncated. If so, the returning copies
delete their rows of that table before the merge, since a fence would also delete the later rows.

## Cost

The merge stops if it cannot tell the two generations apart: after a recovery by release 0.4, or for a second returning copy
whose descriptor is no longer available.

## Evidence

Before the fix, the promise was broken in 3 of 3 runs.
It held in the control: format 4.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
