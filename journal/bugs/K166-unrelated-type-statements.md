# K166: Statements on different types refuse each other

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/tables/test_unrelated_type_statements.py::test_statements_on_different_types_do_not_conflict`

## Symptom

Without a fault, twelve clients each drop and create their own type, and many creations are refused as delayed. That breaks CQL.1.

## Cause

All types share the `statement_times` of their keyspace, and contention for its register delays a statement by over 200 ms.

## Fix

A descriptor records the starts by subject: each type, the grants on each keyspace, the columns and the options. Only statements on the same
subject, or on the whole object, conflict. Beyond 64 subjects, the oldest counts for the whole object.

## Evidence

The test failed in 3 of 3 runs, and passed on release 0.4.
It passes with the fix.
