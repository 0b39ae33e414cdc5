# K385: An aggregate, or one page, shows half of a batch in one partition

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/regression/cql/test_large_partition_isolation.py`, `tests/unit/cql/partition_isolation_test.cc`

## Symptom

Batches set two rows of one partition to opposite amounts. With 6,000 rows between them, `sum` was not zero. With 12,000 deleted rows
between them, one page showed the two rows from different batches.

## Cause

`SelectExecution` joined several reads of a partition, and each read saw the replica's state of its own time.

## Fix

Such a partition is [read from one snapshot](../read-snapshots.md). A replica of release 0.5 keeps none, and still gives the old answer.
