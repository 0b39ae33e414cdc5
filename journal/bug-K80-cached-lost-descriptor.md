# K80: Running nodes keep a lost descriptor

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_recovery_of_tables.py`, `tests/regression/test_recovery_of_roles.py`
- **Known issue:** After `recover` has lost a table or role that is then created again, running nodes keep using the lost one. Restart all nodes after a recovery that may lack writes.

## Symptom

A node acknowledged writes into a lost table, and accepted a lost role's password (P5.2, P8.4, P11.1).

## Cause

The cache took an equal revision for an equal descriptor, and a recovery cleared no cache.
