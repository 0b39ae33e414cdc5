# K66: A replay of DESCRIBE runs a tenant's statements

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/cql/test_describe_quoting.py`, `tests/unit/cql/stored_option_test.cc`

## Symptom

A tenant gave `memtable` a quoted name as its value. A superuser's replay of `DESCRIBE KEYSPACE` then created the tenant's
superuser (SEC.3).

## Cause

The option was stored as `format_term` of its value, which prints a name without quotes, and `DESCRIBE` printed the stored
text.

## Fix

A name is stored as a string. `DESCRIBE` never prints stored text: it parses it, and quotes whatever is not one valid
constant, which covers the tables that 0.4 stored. The test also puts the text into a column name, a field name, a comment
and a map option; those were already quoted.

## Cost

A node that still runs 0.4 or 0.3 prints such old values unquoted.

## Evidence

The test failed before the fix, and passes with it.
