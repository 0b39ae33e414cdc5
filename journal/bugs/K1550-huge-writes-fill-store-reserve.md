# K1550: Writes that each store many megabytes fail other tenants' writes on small nodes

- **State:** open
- **Found by:** a tester (a model) of the fix of F60
- **Test:** `StoreBacklogTest.AllowanceCountsTheStoredSizeOfAWrite`

## Symptom

At 256 MiB, beside updates of 350 rows under a key of 30,000 bytes, 7 of 526 requests of another tenant got `Overloaded`, and about 6% if the rows held counters. With 60 rows, none of 822 did.
Beside updates of 40,000 counter rows with short keys, 4 to 13% did, and 2 of 441 at 2,048 MiB; release 0.6 had 21 of 216.

## Cause

Such a write stores 10 MB, half of a loop's write buffers, and each coordinator starts two. An origin counts only the mutation's 33 KB, also for the table's allowance ([K1545](K1545-hot-counter-row-fails-other-tenants.md)).

## Fix

[K1549](K1549-repeated-partition-key-is-not-counted.md) keeps the memory within its limit.

Charging the allowance for the repeated keys passed the test, but did not help real nodes, and was not kept. In one run each on busy cores, 9 of 485 light requests got `Overloaded` without it and 14 of 499 with it;
with counters, 42 of 410 and at least 47 of about 400. The writes that overflow the reserve are accepted before the backlog begins, by three origins at once, and one of them exceeds the reserve by itself.
A fix needs followers that apply such a write in steps, or a reserve that only allowances can use.

## Cost

None so far.
