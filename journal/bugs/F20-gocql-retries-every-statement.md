# F20: The recommended gocql settings execute statements twice that are not idempotent

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_killed_node_repeats_only_idempotent_statements`

## Symptom

After the kill of one node, 7 to 13 increments had counted twice, list elements appeared twice, and inserts of new keys reported "not applied".

## Cause

gocql 1.7.0 never checks `IsIdempotent` before a retry, although its documentation says so. The manual set a retry policy for the whole cluster.

## Fix

`makeIdempotent` sets the retry policy per query. A cluster policy that retries only errors without effect is no substitute: `GetRetryType` does not see the query.
The Python driver's default policy has the same fault, of which the manual only warned. `IdempotentRetryPolicy` replaces it.

## Cost

Other statements now report the failure of their coordinator.
