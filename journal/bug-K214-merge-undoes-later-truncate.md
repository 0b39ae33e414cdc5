# K214: Before format 4, a merge undoes a TRUNCATE if the returning copy has truncated the table too

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_merge_of_catalog_histories.py::test_rows_stay_truncated_before_format_4`
- **Known issue:** Before format 4, if both sides of a merge truncated a table, the returning copy's rows reappear although the later `TRUNCATE` followed them. Merge before you truncate.

## Symptom

In format 3, the returning copy truncated a table and wrote a row. The serving side truncated it after the recovery. The
merge restores the row, although docs/recovery.md says that such rows stay deleted (BRIEF.5).

## Cause

Generations jump only in format 4 (`advance_removal` in `src/catalog/table_operations.cc`), so both sides use generation
2. `merge_table` (`src/catalog/history_merge.cc:160`) compares only the numbers, and not `generation_start`.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: format 4.
