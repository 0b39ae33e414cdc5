# K1550: Writes that each store many megabytes fail other tenants' writes on small nodes

- **State:** open
- **Found by:** a tester (a model) of the fix of F60
- **Test:** `StoreBacklogTest.AllowanceCountsTheStoredSizeOfAWrite`

## Symptom

At 256 MiB, beside updates of 350 rows under a key of 30,000 bytes, 7 of 526 requests of another tenant got `Overloaded`, and about 6% if the rows held counters. With 60 rows, none of 822 did.

## Cause

Such a write stores 10 MB, half of a loop's write buffers, and each coordinator starts two. An origin counts only the mutation's 33 KB, also for the table's allowance ([K1545](K1545-hot-counter-row-fails-other-tenants.md)).

## Fix

[K1549](K1549-repeated-partition-key-is-not-counted.md) keeps the memory within its limit. The origins would have to count the stored size of their pending writes, which was not built.

## Cost

None so far.
