# K284: Reads near the end of a long list time out

- **State:** partly fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/unit/storage/read_cost_test.cc`
- **Known issue:** A read of a list element or slice beyond about 4 million elements can time out, as can concurrent ones of a shorter list. Use a map or clustering rows for such data.

## Symptom

On a list of 6 million integers, `SELECT l` gets the error that recommends slices, but a single `SELECT l[3999999]` gets
`ReadTimeout` (P13.2, CQL.2). Each attempt costs the three replicas about 10 s of CPU time. With 64 concurrent reads of
`l[1999999]`, all 512 failed, and another tenant's median read latency rose from 20 ms to 1 s (P8.3).

## Cause

`scan_list_slices` (`src/storage/rows/live_cells.cc`) visits every element before the selected index. The bound of
[K268](K268-packed-read-times-out.md) counts only returned cells, and the tenant is charged only for the result.

## Evidence

At load averages of 70 to 100 on 32 cores, 7 of 8 single reads of indexes 3,999,999 and 5,999,999 timed out. All 8 reads of indexes
5 and 999,999 succeeded. An idle machine probably needs a longer list, so the test uses concurrent reads. Those failed in 2 of 2
runs, while none of 21,696 reads of `l[5]` did. The other tenant's reads failed in 3 of 22 cases, against 0 of 24.

## Rejected design

Counting skipped elements toward the limit of 917,504 cells would refuse indexes that are readable today, such as 999,999. Skipping them
without a scan needs stored element counts, which expiry and tombstones invalidate. Neither was implemented.

## Other tenants

Each tenant now has [a share of the read threads](../tenant-shares.md#threads), and a read of one row ends after 2 s. Beside 192 concurrent reads of index 1,999,999, none of 1,605 requests of another tenant failed, and none of 2,781 beside such scans.
Nearly all of the large reads still failed.

## Test

The cluster test of the evidence depended on the machine's load. The unit test counts the stored bytes that one read visits instead.
