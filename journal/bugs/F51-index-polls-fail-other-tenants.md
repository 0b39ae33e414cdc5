# F51: Polling an indexed status column times out, and fails other tenants' reads

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ReadCostTest.ReadOfAnotherTenantPassesABacklog`, `LookupCostTest`, `FairTaskQueueTest`

## Symptom

After 300,000 jobs had changed their indexed status, 94 to 100% of the polls for the old one failed, and 12 to 18% of another tenant's reads of 1,000 rows.

## Cause

A read fetched the row of each stale entry by its key. The 16 read threads were one queue for all tenants, and took the core from the event loop and the sweep.

## Fix

[Each tenant has a share of the threads](../tenant-shares.md#threads), and a read scans where the entries are dense, as for [F52](F52-index-makes-query-time-out.md).
All 1,415 polls then succeeded. The other tenant's slowest read took 60 ms.

## Cost

Reads that only compute get 4 threads of a loop for each tenant, instead of 16.
