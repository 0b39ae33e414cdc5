# K279: A merge of types still puts a duration into a set

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

The lost side adds a `duration` field to the type `address`. The recovered side uses `set<frozen<address>>`, either in another type, or in
a new column of a table to which the lost side has added a column of a new type. `recover` merges them and exits with 0.
`CREATE` refuses that schema (P3.3), and every later `ALTER TYPE address ADD` fails. Reads, backup and restore still work.

## Cause

`check_merged_types` in `server/recovery/catalog_plan.cc` validates only columns, and leaves `TypeUses::type_names` empty.
It also excuses a table that is invalid on both sides, but validates the merged table against each side's types. A column whose type
that side lacks makes it invalid there.

## Fix

Each type and each column is validated by itself, so no other column excuses it. The command then refuses the merge.

## Evidence

Each case showed in 2 of 2 runs. The second case passes without the lost side's column.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
