# K224: A product with a long constant has another type than on 0.4

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_statement_anomalies.py::test_product_with_a_long_constant_has_the_type_of_release_0_4`

## Symptom

`SELECT d * 3.14159265358979323846` has different prepared ids on 0.4 and 0.5 (DRIVER.3).

## Cause

The fix of K70 makes such a constant a decimal (`exceeds_double_precision` in `cql/query/term_compiler.cc`).

## Evidence

It showed for 3 of 3 statements, in one run. `d * 3.14` keeps its id. A driver that holds the statement across a roll was not run.

## Fix

Such a constant is a decimal only where no result type depends on it: beside a `decimal` or `varint` operand, in `CAST` and in `toJson`.
Elsewhere it is a double, as on 0.4. The test failed without the fix and passes with it, as does that of K70.

## Cost

Cassandra returns a decimal for this product. DRIVER.3 excludes that, so `docs/cql.md` lists the difference.
