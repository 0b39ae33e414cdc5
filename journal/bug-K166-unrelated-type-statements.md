# K166: Statements on different types refuse each other

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_unrelated_type_statements.py::test_statements_on_different_types_do_not_conflict`
- **Known issue:** Concurrent `CREATE TYPE` and `DROP TYPE` statements in one keyspace can get `WriteTimeout`, even for different names. Repeat them, or run them one at a time.

## Symptom

Without a fault, twelve clients each drop and create their own type, and many creations are refused as delayed. That breaks CQL.1.

## Cause

All types share the `statement_times` of their keyspace, and contention for its register delays a statement by over 200 ms.

## Evidence

The test failed in 3 of 3 runs, and passed on release 0.4.
