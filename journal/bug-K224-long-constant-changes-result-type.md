# K224: A product with a long constant has another type than on 0.4

- **State:** open, not reached
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_statement_anomalies.py::test_product_with_a_long_constant_has_the_type_of_release_0_4`
- **Known issue:** Arithmetic on a `double` and a constant with more digits than a double holds returns a `decimal`, unlike on 0.4, and fails for NaN. Its prepared id changes during the upgrade. Shorten the constant first.

## Symptom

`SELECT d * 3.14159265358979323846` has different prepared ids on 0.4 and 0.5 (DRIVER.3).

## Cause

The fix of K70 makes such a constant a decimal (`exceeds_double_precision` in `cql/query/term_compiler.cc`).

## Evidence

It showed for 3 of 3 statements, in one run. `d * 3.14` keeps its id. A driver that holds the statement across a roll was not run.
