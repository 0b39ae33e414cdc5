# K258: Selecting the decimal key of a large row fails other tenants' reads

- **State:** fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/regression/tenant_isolation/test_costly_row_reads.py::test_selection_of_decimal_key_fails_no_read_of_another_tenant`

## Symptom

Of 512 such queries on a row of 2 million elements, 64 at a time, 508 failed (P13.2). Another tenant's reads of a set of
10,000 elements got `Unavailable` in 4 of 11 cases (P8.3).

## Cause

Since the fix of K117, `append_newest_prefix` in `src/storage/rows/live_cells.cc` scans every fragment, without a bound or a
charge to the tenant. The slow read is also sent to the other replicas, so it occupies the read threads of all three.

## Fix

The scan counts 64 bytes for each live cell against the row's limit. A longer row gets `Invalid`, and the tenant is charged as for
any oversized row. A replica's page also ends once the scanned bytes reach its byte limit. This reopens
[K117](K117-small-results-refused.md) for rows with that many cells.

## Evidence

The test failed in 2 of 2 runs. It passed once without the key among the selectors, and once on a build before that fix.

The test passes with the fix of K258.
