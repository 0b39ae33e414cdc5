# K1546: One table's conflict searches delay other tenants' conditional writes

- **State:** fixed
- **Found by:** a developer (a model), with a heavy tenant beside a light one
- **Test:** `ReadCostTest.ExportOfAnotherTablePassesABacklog`

## Symptom

Beside 6,000 concurrent range deletions of one partition, a conditional write of another tenant took 11 s, and 1 to 4 of them failed in each run.

## Cause

The deletions became late, and their searches exported the partition's tombstones. All exports shared one queue for the scan threads.

## Fix

An export within one table uses that table's share. None of 7,266 requests then failed, and the slowest took 3.4 s, at a load average of 130.

## Cost

Up to four exports of a loop run at once, instead of two.
