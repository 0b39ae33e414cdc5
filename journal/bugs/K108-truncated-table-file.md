# K108: Compacting a truncated table file aborts the node

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/damage/test_truncated_table_file.py`

## Symptom

An assertion of RocksDB's `FilePrefetchBuffer` ended the process, against P12.4 and OPS.8.

## Cause

`TableFileReader` returned a short read as a success, and only the reads of requests checked their blocks.

## Fix

A read that ends before the size at which the file was opened is a corruption, so the file is salvaged. Reading ahead past
the true end still succeeds.

## Evidence

The node aborted in the test before the fix.
