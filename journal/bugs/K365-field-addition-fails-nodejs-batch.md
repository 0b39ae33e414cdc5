# K365: `ALTER TYPE ... ADD` fails Node.js batches that do not use the field

- **State:** impossible
- **Found by:** a model tester of the driver and recovery fixes
- **Test:** `tests/regression/prepared_statements/test_prepared_across_field_addition.py::test_nodejs_batch_fails_once_and_only_for_its_type`

## Symptom

An unchanged application gets one error for each distinct statement, and for each batch in flight (DRIVER.4). If the client has prepared the
same text under two `USE` keyspaces, the batch keeps failing in the first one with "Query was prepared on keyspace". Before the fix of
[K266](K266-batch-omits-added-field.md), those errors ended after 1 s.

## Cause

`check_batch_user_types` (`src/cql/session/statement_store.cc`) refuses every short value, because it cannot tell whether the application
set the new field. The driver maps an id only to its latest preparation, and does not repeat that one in another keyspace.

## Evidence

It showed in every run, and in neither of 2 runs before the fix of K266. The test passes if another type gains the field. Eight writers got
31 errors during eight additions.

## Why no fix is possible

The batch has the same bytes whether or not the application has set the field, and no response makes the driver encode it again. By
[the rule for incomplete values](../incomplete-user-type-values.md), it must be refused. The test asserts that it fails once, without effect.
