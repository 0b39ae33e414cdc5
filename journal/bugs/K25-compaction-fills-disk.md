# K25: A compaction that fills the disk keeps its output

- **State:** fixed
- **Found by:** a review of the code
- **Test:** `RowStoreFaultTest.CompactionThatFillsTheDiskRemovesItsOutput` in `tests/unit/storage/row_store_fault_test.cc`, `tests/regression/membership/test_removal_space.py`

## Symptom

A compaction on a full disk kept its partial output and retried forever, so the space never returned.

## Cause

The file system layer repeated every write that failed for lack of space.

## Fix

A compaction now fails instead, removes its output and is repeated later. `node remove` and `node replace` estimate each target's
share from the cluster's mean replica size, and refuse if it exceeds that node's free space. While a member is down, all nodes report
their disk usage to the coordinator, and the automatic replacement waits until it passes the same check. A node of an earlier release is not checked.

## Cost

A dead node's shards stay at two replicas while one of the planned targets lacks room.
