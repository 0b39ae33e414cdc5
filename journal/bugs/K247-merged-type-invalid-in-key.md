# K247: A merge of types puts a duration into a primary key

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

One side added a `duration` field to a type, and the other used that type in a primary key. The merge left a table that `CREATE`
would refuse (P3.3).

## Cause

`merge_types` did not validate the tables against the merged types.

## Fix

`recover` validates them. If a table was valid on one side and no longer is, it refuses the merge, keeps all copies and names the table.

## Evidence

The test failed without the fix, and passes with it.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
