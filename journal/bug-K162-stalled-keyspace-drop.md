# K162: A stalled DROP KEYSPACE drops a later table

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_slow_removals.py::test_stalled_keyspace_drop_keeps_later_table`
- **Known issue:** A `DROP KEYSPACE` that stalls for seconds also drops empty tables that were created meanwhile. Wait for its answer before using the keyspace.

## Symptom

The coordinator of `DROP KEYSPACE` is cut off. A `CREATE TABLE` that starts 3.5 s later is acknowledged, and the table is gone
after the partition heals. That breaks P9.1.

## Cause

A late drop searches the keyspace's tables for later writes, but does not compare their `statement_times` with its start.

## Evidence

The test failed in 2 of 2 runs, and passed without the partition.
