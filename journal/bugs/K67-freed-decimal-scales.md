# K67: A SELECT with a decimal clustering column reads freed memory

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/cql/test_query_results.py::test_row_without_selected_cells_uses_no_scales_of_another`

## Symptom

A query that did not select the decimal column failed with `Unavailable` on a healthy cluster (CQL.1).

## Cause

`RowView` kept a view of the previous row's scales if a row had no selected cell.

## Fix

Each row resets it. The other members of `RowView` were already reset.

## Evidence

The test failed before the fix, and passes with it.
