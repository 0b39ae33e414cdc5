# K109: After a very large row is deleted, scans of its table time out

- **State:** open, not reached
- **Found by:** a model tester of storage
- **Test:** `tests/regression/test_deleted_large_row.py`
- **Known issue:** After a row with millions of collection elements is deleted, reads of its key and scans of its table time out until it is purged. That takes minutes, and needs all replicas.

## Symptom

After the delete of a set of 10 million elements, both queries of the test get `ReadTimeout`, against PAGE.1.

## Cause

`CellScanner::scan_fragments` visits every fragment under the row tombstone within one read, and a page cannot end within a
row.
