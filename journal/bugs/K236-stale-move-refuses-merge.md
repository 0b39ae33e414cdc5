# K236: Before format 4, a record of an earlier merge makes `recover` refuse a later one

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

In format 2 or 3, a merge undoes a lost `TRUNCATE`. After a second accident, only the serving side truncates that table.
`recover` refuses the whole merge: the table "may have been truncated on both sides" (RECOVER.3). docs/recovery.md lists this
refusal only for a second returning copy, or after a recovery by an earlier release.

## Cause

The descriptor keeps the first merge's move from generation 2 to 1. The later `TRUNCATE` uses generation 2 again.
`select_moves` (`src/server/recovery/catalog_plan.cc`) then reports a conflict unless the returning copy's floor for the table
has reached `recovery_revision`. A copy that took part in the first merge need not have such a floor.

## Fix

A merge writes that floor into each shard that it merges, atomically with the new generation.

## Evidence

The test failed in 3 of 3 runs before the fix, and passes with it.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
