# K25: A compaction that fills the disk keeps its output

- **State:** partly fixed
- **Found by:** a review of the code
- **Test:** `RowStoreFaultTest.CompactionThatFillsTheDiskRemovesItsOutput` in `tests/unit/storage/row_store_fault_test.cc`, `tests/regression/test_removal_space.py`
- **Known issue:** The automatic replacement of a dead node does not check that the region's other nodes have room for its data, and can fill their disks. Keep a spare node or free space.

## Symptom

A compaction on a full disk kept its partial output and retried forever, so the space never returned.

## Cause

The file system layer repeated every write that failed for lack of space.

## Fix

A compaction now fails instead, removes its output and is repeated later. `node remove` and `node replace` estimate each target's
share from the cluster's mean replica size, and refuse if it exceeds that node's free space. The coordinator of the automatic
replacement does not know the nodes' free space; that part was not reached.
