# K69: GROUP BY splits equal decimals

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_query_results.py::test_equal_decimals_form_one_group`

## Symptom

1.5, 1.50 and 1.5 gave three groups with partial sums (CQL.1).

## Cause

The group key held the serialized values.

## Fix

It holds their ordered encodings, as the stored key and the sort key do. That also covers decimals inside tuples and user
types.

## Evidence

The test failed before the fix, and passes with it.
