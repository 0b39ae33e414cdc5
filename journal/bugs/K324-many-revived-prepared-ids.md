# K324: A Node.js client with over 256 concurrent statements writes with a wrong type

- **State:** fixed
- **Found by:** a model tester of the fixes for drivers
- **Test:** `tests/regression/prepared_statements/test_many_prepared_after_type_reversal.py`

## Symptom

After a node's restart and re-creations with `float` and then `int`, 512 of 600 acknowledged writes of 7 store 1088421888 (DRIVER.3).
Another client has prepared the statements again first. This is a remainder of K272.

## Cause

`StaleIdTracker::record_refusal` clears its entries when there are 256. `store_statement` then does not refuse the `PREPARE` that follows
`Unprepared`, and the driver combines its metadata with the old id.

## Evidence

It showed in 10 of 10 runs with 300 to 1,000 statements, and in 0 of 2 with 200.

## Fix

A Node.js connection keeps every refusal. Those beyond its first 256 are reserved in a budget of the node, with a fallback for other tenants.
Without room, the request gets `Overloaded` instead of `Unprepared`, and the connection closes after its pending responses, which frees
the entries. A larger fixed limit was rejected, because thousands of connections would multiply it outside every budget.

The three tests failed without the fix, and passed 10 of 10 runs with it.

## Cost

A connection is closed at about 12,000 outstanding ids with a memory limit of 256 MiB. The driver's default is at most 2,048 concurrent requests.
