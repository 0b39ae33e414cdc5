# K931: A recovery continues a truncated table in a store that lacks its rows

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/regression/recovery/test_recovery_of_tables.py::test_floors_and_fences_of_lost_changes_block_nothing`

## Symptom

`recover` loses the end of a table's backfill mode and a later `TRUNCATE`. It reports that the table keeps the rows written since, but those are
invisible, also in the shards that lost nothing.

## Cause

The recovery derived the next generation from the fences, and kept the descriptor's store format. A truncation chooses that format anew, and it is part of the
store's name. By the same code, a table of format 1 was affected too.

## Fix

The descriptor takes the format of the surviving stores of that generation.
