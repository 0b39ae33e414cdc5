# K225: `ALTER TYPE ... ADD` fails concurrent writes with a literal of that type

- **State:** open, not reached
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_statement_anomalies.py::test_writes_succeed_while_their_user_type_gains_fields`
- **Known issue:** A write with a user type literal can get `WriteTimeout` in a healthy cluster while a field is added to that type. As after any timeout, it may have taken effect.

## Symptom

Nine writes, mostly logged batches, got `WriteTimeout` although each had taken effect once (CQL.1, as K113).

## Cause

Probably the literal is encoded again with the added field, so the comparison in `build_mutations` (`cql/query/write_execution.cc`) fails.

## Evidence

In the same run, no write without such a literal got that error.
