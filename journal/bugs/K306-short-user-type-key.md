# K306: gocql returns a partition key with a field of the previous row

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_short_user_type_key.py`

## Symptom

The partition key is a user type whose last field is null in some rows. The usual loop `for rows.Scan(&location)` gives
those rows the field of an earlier row: 5 of 10 scanned keys do not exist (DRIVER.1). On Cassandra 5 the same program
returns the right keys. `docs/cql.md` says only that such a key is stored and hashed without its trailing nulls.

## Cause

`normalize_partition_key` (`src/cql/types/value.cc`) removes trailing null fields, and `RowView::get_partition_value`
(`src/cql/query/row_view.cc`) returns the stored bytes. Unlike a clustering value, they are not padded again. gocql
resets a null field, but does not assign a missing one.

## Evidence

The test failed in 2 of 2 runs, and passed with empty strings instead of nulls.

## Fix

`RowView` restores the null fields of a partition key's user types, at every depth. The padded key counts toward the statement's limits, as a
clustering value does. Stored keys and tokens are unchanged. The test passes with the fix.
