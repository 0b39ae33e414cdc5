# K265: A tenant's prepared statement with a user type does not survive its table's re-creation

- **State:** fixed
- **Found by:** a model tester of the catalog's fixes
- **Test:** `tests/regression/prepared_statements/test_prepared_after_recreation.py`

## Symptom

The table has the same definition as before, but every execution fails in the Python driver with "ID mismatch while trying to
reprepare" (DRIVER.4). The Node.js driver gets "re-created with other types". While the table is missing, that driver also reports
`NoHostAvailableError` instead of "does not exist".

## Cause

Since the fix of K152, `StatementPlanner::update_plan` answers `Unprepared` for a missing table, so the driver has to prepare again. The
id of a statement that binds a user type includes the table's id (`append_signature`), so it has changed by then.

## Evidence

It showed in 3 of 3 trials with the two drivers, and in 0 of 3 before that fix. Without an execution between the drop and the creation, the test passes.

## Fix

The error of a missing table carries its keyspace's id (`catalog/missing_table.h`). The statement gets `Unprepared` only if one of its
keyspaces is missing or has another id. The test passes with the fix, and so does that of K152.
