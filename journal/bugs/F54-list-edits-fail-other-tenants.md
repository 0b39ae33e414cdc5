# F54: List edits fail other tenants' logged batches and list edits

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/tenant_isolation/test_replica_shares.py`, `ByteBudgetTest`

## Symptom

Beside 5,000 removals from lists per second at 512 MiB, 60% of another tenant's logged batches and list edits got `Overloaded`.

## Cause

All tenants shared the budget of an acceptor's reservations, in which each finished edit stays for 10 s.

## Fix

Requests name their tenant, and [each has a share](../tenant-shares.md#bytes) of the budget. None of 537 requests of the other tenant failed.

## Cost

The budget can grow to 1.5 times its size. The tenant that fills its share still gets `Overloaded`.
