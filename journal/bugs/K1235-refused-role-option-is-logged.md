# K1235: The log holds the value of a refused role option

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_credential_rotation.py`

## Symptom

`CREATE ROLE` with a password in `OPTIONS` was refused, and the log line held that password (SEC.8).

## Cause

The line has the error message, which quotes the value.

## Fix

The result of a statement whose options do not parse is logged as `invalid OPTIONS`. The client still gets the details.
