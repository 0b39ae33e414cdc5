# K162: A stalled DROP KEYSPACE drops a later table

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/membership/test_slow_removals.py::test_stalled_keyspace_drop_keeps_later_table`

## Symptom

The coordinator of `DROP KEYSPACE` is cut off. A `CREATE TABLE` that starts 3.5 s later is acknowledged, and the table is gone
after the partition heals. That breaks P9.1.

## Cause

A late drop searches the keyspace's tables for later writes, but does not compare their `statement_times` with its start.

## Fix

A slow drop now compares its start with the statements recorded in each table. A `CREATE TABLE` that meets a write block over 1.5 s old
cancels it first, in case the drop has stalled after that comparison.

## Evidence

The test failed in 2 of 2 runs, and passed without the partition.
It passes with the fix.
