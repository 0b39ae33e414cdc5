# K978: A node with a restored disk does not count its next requests

- **State:** fixed, and then [reverted with its feature](../reverted-features.md)
- **Found by:** tests aimed at the new code, before its release
- **Test:** `test_node_with_restored_disk_counts_its_next_requests` in `tests/integration/test_usage.py`

## Symptom

100 writes, a disk image, 1,000 writes, a restore of the image and 500 writes gave a `write_count` of 1,100.

## Cause

Two copies of a ledger merge by their maxima, and the node continued from the lower one.

## Fix

Before its first publication, a process adds what the register has beyond the state file that it started with.
