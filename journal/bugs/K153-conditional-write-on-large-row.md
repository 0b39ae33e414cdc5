# K153: Conditional writes to a large row time out

- **State:** partly fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/conditional_writes/test_conditional_write_on_large_row.py`
- **Known issue:** A conditional write that deletes or replaces more than about a million cells or collection elements fails without effect if another write to its partition starts meanwhile. Use a plain `DELETE` for such data.

## Symptom

Without a fault or contention, each conditional update of an `int` column gets `WriteTimeout` if the row also has a set of
3.2 million elements. That breaks CQL.1 and P13.2.

## Cause

`find_later_writes`, which commit e660dfd added to each round, exports all cells of the written rows, not only those that the
mutation changes.

## Fix

Within a large row, the search skips to the cells that the mutation changes. Each replica also remembers the partitions and versions of
its last 256 writes, and a search ends at once if its partition has no later one. Otherwise a delete still scans every cell that it
covers, because no index has their versions. A limit on its chunks keeps it from blocking the partition.

## Cost

4 KiB per replica, and one hash per applied write.

## Evidence

`test_conditional_write_applies_beside_large_set` failed in 2 of 2 runs without the fix, and passes with it. It also passed with
20,000 elements, and on release 0.4.

`test_conditional_write_deletes_large_set` needs the remembered writes. The test with a later write fails as expected.
