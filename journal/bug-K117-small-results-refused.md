# K117: Small results are refused as too large

- **State:** partly fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_small_results.py::test_key_of_large_row_is_selected`, `tests/regression/test_small_results.py::test_order_by_with_in_keeps_only_the_limit`
- **Known issue:** Selecting a clustering column that contains a `decimal` fails with `Invalid` if a row's cells exceed the limit for one read. Select the other columns, or keep such rows smaller.

## Symptom

A `SELECT` of only the keys of a large row, and a query for ten rows with `IN`, `ORDER BY` and `LIMIT`, were refused as too
large (P13.2, CQL.1).

## Cause

The scale of a decimal key is stored with each cell, and the newest cell decides, so the read selected all cells. It did so
for every user type too. The sort kept every row of every partition.

## Fix

A user type without a decimal needs no cells. The sort discards rows beyond the `LIMIT` as it goes, and replicas apply the
`LIMIT` to each partition unless rows are filtered or grouped.

A key with a decimal still reads the whole row. Replicas would have to return the newest cell, which needs a new field in the
read request. Taking the scale from the selected cells would sometimes return `1.5` for `1.50`, and an error is better than
that.

## Evidence

Both tests failed without the fix. The case with a decimal key still does. The testers' scripts each held in 3 of 3 runs.
