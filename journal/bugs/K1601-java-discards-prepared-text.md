# K1601: A second prepareStatement in Java breaks the first result

- **State:** fixed in the recommended settings
- **Found by:** a tester (a model) of the drivers
- **Test:** `tests/integration/test_recommended_settings.py::test_java_statement_outlives_second_preparation`

## Symptom

After a second preparation of its text, a garbage collection and a restart of the nodes, a statement threw "we don't have the data to reprepare it" in 20 of 20 executions.

## Cause

By the driver's bytecode, `CqlPrepareHandler` stores the last result's text under its id, in a map of `PoolManager` with weak values. The driver's own cache returns
one result per text, but the manual's function bypasses that cache.

## Fix

The configuration sets `prepared-cache.weak-values = false`, which only that map reads. Retaining the last result in the function would race with other threads,
and miss a call of `session.prepare`.

The first version of the test passed without the fix, because it collected the garbage at once. It fails if it waits for a second.

## Cost

One text per id stays in memory.
