# K1231: In a batch, an ordinary statement beats one with a later explicit timestamp

- **State:** fixed by a refusal
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_explicit_timestamp_lead.py`

## Symptom

A batch of a `DELETE` of a partition and an `INSERT ... USING TIMESTAMP` 1 ms above the timestamp of the driver succeeded, and left the partition empty. Cassandra keeps the row.

## Cause

The ordinary statement has the version lead, so it is above every value that is not refused as being in the future.

## Fix

Such a batch gets `Invalid` without effect if both statements write the same column of a row (`TimestampOverlap`). [The design](../explicit-timestamps.md#two-scales)
says why it cannot have the result of Cassandra.

## Cost

The comparison is conservative: a delete of a range counts for all rows, and an element for its whole collection.
