# K237: `ttl` of an element whose key is an aggregate aborts the node

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_aggregate_element_key.py`

## Symptom

If the last row of the group has fewer elements than the first, the node ends with an uncaught `std::out_of_range` (P13.1).
Otherwise the result is the TTL of the last row's cell, although `m[max(c)]` returns the first row's value.

## Cause

The fix of [K151](K151-cassandra-statements-refused.md) made `make_cell_metadata` (`src/cql/query/generic_functions.cc`) accept elements. It finds the element's
index in its argument, and takes that cell of `evaluator.row`. `extract_first_values` (`select_planner.cc`) replaces the argument
with the first row's value and defers the call to the group's end, when `evaluator.row` is another row.

By reading, that row's buffer can be freed by then, and `select_by_index` indexes its cells without a bounds check for `l[max(c)]`.

## Fix

`ttl`, `writetime` and `maxwritetime` refuse an argument that contains an aggregate, as release 0.4 did. A list element whose index
contains one is taken from the first row's whole value. No other function reads `evaluator.row`.

## Evidence

Both cases failed in 3 of 3 runs. With a constant key, they passed in 2 of 2.
They pass with the fix, as does the new case for lists, which failed without it.
