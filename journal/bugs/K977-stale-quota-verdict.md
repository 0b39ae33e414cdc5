# K977: A node that missed the end of a storage quota calls writes invalid

- **State:** fixed, and then [reverted with its feature](../reverted-features.md)
- **Found by:** tests aimed at the new code, before its release
- **Test:** `test_node_that_missed_the_end_of_a_quota_does_not_call_a_write_invalid` in `tests/integration/test_usage.py`

## Symptom

After `ALTER KEYSPACE ... max_stored_bytes = 0` had returned, a node that was cut off answered `Invalid`, which drivers do not retry elsewhere.

## Cause

The refusal rested on the cached descriptor. Revision floors check only the requests that reach a replica.

## Fix

The refusal is confirmed by a strong load, as that of an unknown column is. Concurrent loads of a table are coalesced.
