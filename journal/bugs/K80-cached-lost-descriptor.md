# K80: Running nodes keep a lost descriptor

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_recovery_of_tables.py`, `tests/regression/recovery/test_recovery_of_roles.py`

## Symptom

A node acknowledged writes into a lost table, and accepted a lost role's password (P5.2, P8.4, P11.1).

## Cause

The cache took an equal revision for an equal descriptor, and a recovery cleared no cache.

## Fix

Every running node clears its cache when it receives the plans, and again once all have them. For a node that misses both, a
revalidation now also compares the id of the last update.

## Evidence

The tests failed before the fix, and pass with it.
The original reproductions held in 3 of 3 runs.
