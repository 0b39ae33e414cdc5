# K346: After a merge across a finalization, rows keyed by an IPv4-mapped literal are not found

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

A recovery in format 2 or 3 loses a table with the key `'::ffff:192.0.2.1'`. The operator finalizes with `--down-node`, and the table is
created again. After the merge, a scan returns the row, but a read by that literal does not (RECOVER.3). This is a variant of K196.

A column that both sides added with the same name and type also becomes two, `c` and `c_recovered`, which the command reports. The manual
describes that only for different types.

## Cause

`can_move_rows` (`src/catalog/history_merge.cc`) does not compare `unmaps_addresses`, so keys of 16 bytes move to a table that parses their
literals as 4 bytes. `merge_attributes` matches columns by id, which is sequential on one side and derived on the other.

## Fix

`can_move_rows` refuses if the two tables differ in `unmaps_addresses` and may hold an address. The returning table becomes
`NAME_recovered`, and parses literals as it did. The two columns keep all their values and are reported; the manual now describes that case.

## Cost

Such tables stay apart even if they hold no IPv4-mapped address.

## Evidence

It showed in 12 of 12 runs of the test. Without the finalization, the test passed (1 run).

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
