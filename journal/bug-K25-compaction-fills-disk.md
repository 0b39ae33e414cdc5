# K25: A compaction that fills the disk keeps its output

- **State:** partly fixed
- **Found by:** a review of the code
- **Test:** `RowStoreFaultTest.CompactionThatFillsTheDiskRemovesItsOutput` in `tests/unit/storage/row_store_fault_test.cc`
- **Known issue:** `node remove` does not check that the region's other nodes have room for the removed node's data. Check their free space first.

## Symptom

A compaction on a full disk kept its partial output and retried forever, so the space never returned.

## Cause

The file system layer repeated every write that failed for lack of space.

## Fix

A compaction now fails instead, removes its output and is repeated later. The missing check before a removal was not reached,
and has no test.
