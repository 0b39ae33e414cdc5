# K631: A series of schema changes fails a concurrent write

- **State:** partly fixed
- **Found by:** the cluster suite
- **Test:** `tests/fault/test_schema_propagation.py::test_changes_fail_no_concurrent_write`
- **Known issue:** If a table is altered without a pause for over 7 s, a write to it from another region can get `WriteTimeout`. Pause between the statements of a long migration.

## Symptom

East adds eight columns in turn, each in 400 ms. An append in europe gets "The table is being changed, dropped or truncated repeatedly":
in 2 of 12 runs, and in 12 of 12 with a version lead of 30 ms.

## Cause

Each change fences the write, which then reads the schema again and is repeated, at most five times. Probably that takes as long as one change, so the
next one fences it again. This was not traced.

## Fix

The limit is 32 repetitions, so a write outlasts a series until it is 7 s old; 24 of 24 runs passed. The known issue follows from that limit, and was not
reproduced. A write that an added column does not affect should not need a repetition at all.
