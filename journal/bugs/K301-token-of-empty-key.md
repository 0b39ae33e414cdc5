# K301: A scan from `token('')` silently omits half of the table

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_token_of_empty_key.py`

## Symptom

An application pages with `WHERE token(id) > token(?)` and starts with the empty string. Cassandra 5 returns all 100
rows; Tidemark returns 43, without an error (DRIVER.8, CQL.1). As an upper bound, `token('')` gives 57 rows instead of
100.

## Cause

Cassandra gives an empty partition key the lowest token. `make_token` (`src/cql/query/generic_functions.cc`) returns its
Murmur3 hash, which is 0.

## Fix

`token()` returns the lowest token for an empty key. No row has such a key, so no stored token changes. The test failed without the fix, and passes with it.

## Evidence

The test failed in 2 of 2 runs, and passed with the lowest token as a number. A composite key of empty components gave
the same result as on Cassandra.
