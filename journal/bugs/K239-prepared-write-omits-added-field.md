# K239: After `ALTER TYPE ... ADD`, prepared writes of running clients silently omit the new field

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/prepared_statements/test_prepared_user_type.py`

## Symptom

Four processes of one role had prepared the same `INSERT`. After the addition, each wrote 60 values with the new field, without an error.
With Node.js, 0, 60, 60 and 60 of them lacked it; with gocql, 0, 20, 60 and 60. A single gocql client lost 1 of 60 in 2 of 5 runs.
DRIVER.3 says that a prepared statement never uses wrong types.

Cassandra 5 loses the field too with several clients (0, 60, 60 and 60), but did not with one.

## Cause

`append_signature` (`src/cql/session/compiled_statement.cc`) leaves the fields of bound user types out of the id. Only an event loop's
first execution after the addition gets `Unprepared`. The same id is then valid again, so the other clients never prepare again, and
their drivers encode only the fields that they know.

## Evidence

The test failed in 3 of 3 runs. With the field created before the statement is prepared, it passed in 2 of 2.

## Fix

The id stays, because the Python and Java drivers reject a changed one and 0.4 computes the same. gocql and the Node.js driver encode
every field that they know, so a shorter value reveals outdated metadata. Such a request gets `Unprepared`, on each connection for 1 s from
the first one. The limit ends the loop of a client that sends short values deliberately. The test passes with the fix.

This fix depended on the driver's name. [One rule for all drivers](../incomplete-user-type-values.md) has replaced it (K384).
