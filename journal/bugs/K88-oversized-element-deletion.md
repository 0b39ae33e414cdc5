# K88: Element deletions skip the size limit

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_request_memory.py::test_deletion_of_oversized_element_is_refused`

## Symptom

Sixteen `SET s = s - ?` with elements of 4 MiB took all replicas past their memory limit, also after a restart (P13.1,
CQL.2).

## Cause

Only writes of set elements and map keys checked the limit of 65,535 bytes. The tombstone of a split row becomes a RocksDB
key.

## Fix

`RowWriter` checks written and deleted keys in one function. Partition keys, clustering keys and range bounds of deletions
were already checked. Oversized tombstones that an earlier release has stored, or still coordinates, are not changed.

## Cost

Such a deletion is now `Invalid`, as the documented limit says.

## Evidence

The test failed without the fix. It covers five forms of deletion. The tester's script held in 3 of 3 runs.
