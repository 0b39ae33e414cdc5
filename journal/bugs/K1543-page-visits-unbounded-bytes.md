# K1543: A read of small cells from large rows has no bound

- **State:** fixed
- **Found by:** a developer (a model)
- **Test:** `ReadCostTest.PageOfSmallCellsFromLargeRowsEnds`

## Symptom

One read of a small column from 5,000 rows of 1 MB would visit 5 GB, while it holds a permit for large reads that all tenants share. This was found by reading.

## Cause

The limits of a read counted the bytes that it returns, and the number of dead rows.

## Fix

Each 4 KiB of a visited record count as a dead row, so a read ends after about 40 MB.

## Cost

Such a query takes several reads, from a snapshot.
