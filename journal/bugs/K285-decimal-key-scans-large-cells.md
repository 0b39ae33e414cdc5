# K285: Selecting the decimal key of a row with large cells still times out

- **State:** partly fixed
- **Found by:** a model tester of the fixes for large rows
- **Test:** `tests/unit/storage/read_cost_test.cc`
- **Known issue:** Concurrent reads of a `decimal` clustering column of a row with over 100 MB of large cells time out. Select the other columns.

## Symptom

A row holds a map of 150,000 values of 1,000 bytes. Of 256 queries `SELECT c, n`, 64 at a time, 254 got `ReadTimeout`, `Unavailable`
or `Overloaded` (P13.2). Another tenant's reads failed in 2 of 41 cases (P8.3).

## Cause

The fix of [K258](K258-decimal-key-scans-row.md) bounds only the number of live cells in `append_newest_prefix`
(`src/storage/rows/live_cells.cc`). Its `scanned_bytes` ends a page only between rows, and is not charged to the tenant.

## Evidence

It showed in 2 of 2 runs on an overloaded machine, where a single query took 1 s. Without `c` among the selectors, none of 39,424
queries failed, nor any of the other tenant's 25.

Expired cells are not counted either. After 2 million set elements had expired, 949 of 960 concurrent
`SELECT c, n` failed in two runs, as did 6 of 21 reads of another tenant, against 0 of 54 beside `SELECT n`.

## Failed attempt

The scan was refused once its bytes exceeded four times the row's limit. In the test, 47 of 64 reads still got `Overloaded`, and single reads
that succeed today would get `Invalid`. A much lower bound would refuse the rows of 32 MB that the fix of K117 made readable. The change
was undone.

## Other tenants

Each tenant now has [a share of the read threads](../tenant-shares.md#threads), and a read of one row ends after 2 s. Beside 192 concurrent reads of a row of 120 MB, none of 3,164 requests of another tenant failed.
Nearly all of the large reads still failed.

## Test

The cluster test of the evidence depended on the machine's load. The unit test counts the stored bytes that one read visits instead.
