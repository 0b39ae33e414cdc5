# K1791: A refuted batch with a partition deletion shows regular columns

- **State:** fixed
- **Found by:** the differential test, seed 7109
- **Test:** `tests/integration/test_conditional_writes.py::test_refuted_batch_shows_regular_columns_only_if_it_names_rows`

## Symptom

A batch deletes a partition and inserts its static row `IF NOT EXISTS`. The refutation showed the first row's regular columns, where Cassandra 5 shows null. The values were the stored ones. Release 0.6 does the same.

## Cause

`ConditionBinder` took every statement that is not limited to static columns for one that writes rows. Cassandra's `updatesRegularRows` requires a restriction of the clustering key.

## Fix

The same test as Cassandra's.

## Cost

A program that read those values from the refutation gets null.
