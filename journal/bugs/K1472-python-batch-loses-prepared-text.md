# K1472: A Python batch fails if its prepared statement was collected

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the fix of K1238
- **Test:** `tests/integration/test_recommended_settings.py::test_python_batch_outlives_its_prepared_statements`

## Symptom

`AttributeError` for a `BatchStatement` whose text was prepared again, once that result was garbage-collected.

## Cause

A batch holds only ids. After `Unprepared`, the driver looks the text up in a weak map of the last results.

## Fix

`connect` replaces that map with a `dict`. Keeping the speculative results alive, as before, did not cover a second caller or a dropped statement.
Java has the same fault, [K1601](K1601-java-discards-prepared-text.md). A first trial had missed it.

## Cost

One statement per id stays in memory. The attribute is private to the driver.
