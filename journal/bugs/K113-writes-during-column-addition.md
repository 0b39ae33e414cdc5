# K113: ALTER TABLE ADD fails concurrent prepared writes that call now()

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/tables/test_writes_during_column_addition.py::test_write_is_repeated_with_the_same_values`

## Symptom

Prepared writes with `now()`, `uuid()` or `JSON` got `WriteTimeout` in a healthy cluster while columns were added (DRIVER.4).

## Cause

A write that replicas fence is evaluated again, and is repeated only if its bytes are the same. The functions returned new
values, and an `INSERT JSON` gained a null for the new column.

## Fix

All evaluations of a write replay the values that the first one generated. The comparison omits the added columns of an
`INSERT JSON`, and the repetition writes their nulls.

## Evidence

Without the fix, 870 of 7,393 writes with functions and 850 of 7,512 with JSON failed, and with it none. The test also checks
that a generated key gives one row. The tester's script held in 3 of 3 runs.

## Committed batches

A committed logged batch now writes its mutations again, with the nulls and under the same version, before it is acknowledged. Only the
nulls are new, so this needs no intents. It costs such a batch one more round of writes. The case `json_batch` failed without this and passes with it.
