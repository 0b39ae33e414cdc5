# K368: A DROP that overtakes a TRUNCATE admits earlier inserts to the re-created table

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/truncation/test_generation_start.py::test_delayed_insert_loses_to_drop_during_truncate`

## Symptom

A `DROP TABLE` starts about 0.2 s after a `TRUNCATE`, and the table is created again at once. A delayed insert from before the `DROP` is in the
new table (P9.6).

## Cause

By a reading of the code, `advance_removal` (`catalog/table_operations.cc`) drops a table that is being truncated without a write block. That
skips the wait of [K335](K335-truncate-discards-delete-keeps-insert.md).

## Fix

`finish_removal` lets such a drop wait until its own version and the truncation's time have passed. That adds at most the version lead
and the clock's uncertainty.

## Evidence

With a lead of 150 ms, 25 inserts survived in 59 trials of 30 inserts each. Without the `TRUNCATE`, none did in 53 trials.
