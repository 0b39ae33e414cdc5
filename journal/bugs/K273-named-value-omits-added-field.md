# K273: A gocql write that binds by name omits an added field

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/prepared_statements/test_named_user_type_value.py`

## Symptom

Several gocql sessions of one role have prepared an `INSERT` that binds a user type with `gocql.NamedValue`. After
`ALTER TYPE ... ADD`, only the first session to reach an event loop prepares again. The writes of the others are
acknowledged and store null in the new field, indefinitely (DRIVER.3). This is a remainder of K239.

## Cause

`start_execution` (`src/cql/session/statement_handler.cc`) calls `check_bound_user_types` only if `value_names` is
empty.

## Evidence

The test failed in 2 of 2 runs, and passed with positional values. Three sessions on three nodes lost the field in 0, 5
and 10 of 15 writes; positional, batched, conditional and nested values lost none.

## Fix

`check_bound_user_types` puts named values into marker order and checks them too. The test passes with the fix.

## Cost

Named values are ordered twice for each execution.
