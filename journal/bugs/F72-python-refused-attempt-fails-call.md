# F72: A refused speculative attempt fails a Python call whose first attempt is running

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_failed_speculative_attempt_fails_no_call`

## Symptom

In a region of two nodes, 32 of about 3,200 slow writes raised `NoHostAvailable` in three graceful restarts.

## Cause

The draining node refuses the speculative attempt. Its retry finds the query plan exhausted, and fails the call.

## Fix

`RepeatingPolicy` repeats the nodes. With it alone, 2 of 3,814 calls still failed with `Unavailable`, which the driver retries only as a call's first error.
`IdempotentRetryPolicy` retries it up to the fifth.

## Cost

A slow call may run twice on one node.
