# K782: A delayed removal erases a later write with an explicit timestamp

- **State:** fixed, before `USING TIMESTAMP` was on the main branch
- **Found by:** a model tester, by reading the code
- **Test:** `tests/regression/truncation/test_delayed_statements.py::test_delayed_removal_keeps_later_write_with_explicit_timestamp`

## Symptom

A `TRUNCATE`, `DROP TABLE` or `DROP KEYSPACE` that arrived 600 ms old removed an acknowledged `INSERT ... USING TIMESTAMP` that had started
500 ms after it (P9), in 12 of 12 runs.

## Cause

A removal that arrives over 250 ms old searches its table for later versions, and explicit timestamps backdate those of the cells. The author had
seen this and dismissed it, because the write is concurrent with the unanswered removal. P9 promises more than that.

## Fix

Such a mutation also leaves its own version in a tombstone per shard and table, which the search reads first.

## Cost

One more record to merge per mutation with explicit timestamps, and one more call per shard in the search.
