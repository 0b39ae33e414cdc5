# K117: Small results are refused as too large

- **State:** partly fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_small_results.py::test_key_of_large_row_is_selected`, `tests/regression/cql/test_small_results.py::test_order_by_with_in_keeps_only_the_limit`, `tests/regression/cql/test_small_results.py::test_decimal_key_of_row_with_many_cells_is_selected`
- **Known issue:** Selecting a clustering column that contains a `decimal` fails with `Invalid` if its row has too many cells (about 180,000 at 256 MiB). Select the other columns, or keep such rows smaller.

## Symptom

A `SELECT` of only the keys of a large row, and a query for ten rows with `IN`, `ORDER BY` and `LIMIT`, were refused as too
large (P13.2, CQL.1).

## Cause

The scale of a decimal key is stored with each cell, and the newest cell decides, so the read selected all cells. It did so
for every user type too. The sort kept every row of every partition.

## Fix

A user type without a decimal needs no cells. The sort discards rows beyond the `LIMIT` as it goes, and replicas apply the
`LIMIT` to each partition unless rows are filtered or grouped.

## Evidence

Both tests failed without the fix. The testers' scripts each held in 3 of 3 runs.

## Decimal keys

From format 4 on, a read request can ask for the scales of each row's newest cell (`reads_newest_prefix`). The replica scans the row and
returns only them and the selected cells. The case with a decimal key passes with this. Before format 4 the whole row is still read, as
on 0.4: a replica of 0.4 would ignore the flag, and `1.5` could be returned for `1.50`.

An unbounded scan failed other tenants' reads (K258), so a row with too many cells is refused again. That test is expected to fail.
