# F55: Conditional writes of one hot row fail other tenants' conditional writes

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/tenant_isolation/test_replica_shares.py`, `ByteBudgetTest`

## Symptom

Beside 3,000 conditional writes in flight on one row, 8% of another tenant's `IF NOT EXISTS` got `Overloaded`.

## Cause

The row's queue filled the proposer's budget, which all tenants shared.

## Fix

[Each tenant has a share](../tenant-shares.md#bytes) of the budgets for operations, rows and decisions. None of 287 requests of the other tenant failed.

## Cost

Each budget can grow to 1.5 times its size. The hot row still fails its own tenant's other conditional writes on that event loop.
