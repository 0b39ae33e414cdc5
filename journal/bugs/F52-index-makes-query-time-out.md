# F52: An index makes a valid query time out, and fails other tenants' reads

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `LookupCostTest` in `tests/unit/storage/secondary_index_test.cc`

## Symptom

On 2 million rows, `WHERE status = 1 AND line = 200` took 0.45 s without an index on the common `status`, and always timed out with one. So did 7 of 111 reads of another tenant.

## Cause

A look-up sent 256 reads at once. Each fetched up to 10,000 rows by key, which costs about eight times as much as scanning them.

## Fix

An indexed read [costs no more than a scanning one](../tenant-shares.md#index-look-ups): fetches count toward its limit, it scans where the entries are dense, and a round of 256 reads shares the limit of 64.
The tester's 26 queries and the other tenant's 341 reads then succeeded.

## Cost

A shard with over about 250 sparse matches takes a second read. Where a replica scans, the coordinator filters more rows.
