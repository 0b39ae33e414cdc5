# K29: A damaged manifest stops a node, and a damaged flush mark costs its disk

- **State:** fixed
- **Found by:** a model tester of storage
- **Test:** `tests/fault/test_small_files.py`

## Symptom

A node with a damaged `manifest.json` never started again. One bit in `rows/FLUSHED` sent the whole disk to `lost/`.

## Cause

Neither file had a second source.

## Fix

The manifest is restored from the cluster record, and the flush mark has a checksummed copy.

## Evidence

The tests of a changed flush mark and of a damaged manifest fail on release 0.4, and pass now.
