# K236: Before format 4, a record of an earlier merge makes `recover` refuse a later one

- **State:** open, not reached
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/test_merge_after_earlier_merge.py::test_truncate_on_one_side_is_merged_after_an_undone_truncate`
- **Known issue:** Before format 4, if a merge once undid a table's `TRUNCATE` and the table is truncated after another recovery, `recover` refuses the next merge. Back up and drop that table first.

## Symptom

In format 2 or 3, a merge undoes a lost `TRUNCATE`. After a second accident, only the serving side truncates that table.
`recover` refuses the whole merge: the table "may have been truncated on both sides" (RECOVER.3). docs/recovery.md lists this
refusal only for a second returning copy, or after a recovery by an earlier release.

## Cause

The descriptor keeps the first merge's move from generation 2 to 1. The later `TRUNCATE` uses generation 2 again.
`select_moves` (`src/server/recovery/catalog_plan.cc`) then reports a conflict unless the returning copy's floor for the table
has reached `recovery_revision`. A copy that took part in the first merge need not have such a floor.

## Evidence

The test failed in 3 of 3 runs, and random histories showed the refusal three times. Without the first `TRUNCATE`, the test
passed.
