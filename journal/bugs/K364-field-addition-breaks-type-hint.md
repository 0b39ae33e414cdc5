# K364: `ALTER TYPE ... ADD` breaks a prepared statement with a type hint

- **State:** impossible
- **Found by:** a model tester of the driver and recovery fixes
- **Test:** `tests/regression/prepared_statements/test_prepared_across_field_addition.py::test_statement_with_type_hint_fails_only_for_its_type`

## Symptom

The Python driver prepares `UPDATE items SET value = to_json((parcel) ?) WHERE id = 1`. After `ALTER TYPE parcel ADD`, every execution
fails with "ID mismatch while trying to reprepare" (DRIVER.4). This is a regression from the fix of K352.

## Cause

`append_signature` (`src/cql/session/compiled_statement.cc`) hashes the current fields of a hinted type, so an addition changes the id as a
re-creation does.

## Evidence

It showed in every run, and in neither of 2 runs before the fix of K352. The test passes if another type gains the field.

## Why no fix is possible

With an unchanged id, the statement would store JSON without a field that the application may have set. By [the rule for incomplete values](../incomplete-user-type-values.md), it must be
refused like any other statement that binds the type. The test asserts that refusal.
