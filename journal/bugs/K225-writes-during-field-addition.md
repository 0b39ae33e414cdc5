# K225: `ALTER TYPE ... ADD` fails concurrent writes with a literal of that type

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_statement_anomalies.py::test_write_in_flight_survives_the_addition_of_a_field`

## Symptom

Nine writes, mostly logged batches, got `WriteTimeout` although each had taken effect once (CQL.1, as K113).

## Cause

Probably the literal is encoded again with the added field, so the comparison in `build_mutations` (`cql/query/write_execution.cc`) fails.

## Evidence

In the same run, no write without such a literal got that error.

## Fix

That was the cause. A fenced write is now repeated with the plan of its first attempt, as long as the table's store and default TTL are
unchanged. A value without the added fields is valid for the grown type. In the test, 189 batches failed without the fix, and none with it.
The earlier test, which has no WAN delay, passed in 2 of 2 runs without the fix.
