# K1226: A node with a full disk that misses a finalization serves no strong read

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/upgrade/test_finalization_beside_full_disk.py`

## Symptom

After `upgrade finalize --down-node` for a node with a full disk, its `QUORUM` reads timed out, and it lost its clock, until it had space (DISK.1). Release 0.6 has this too.

## Cause

`FormatBarrier` holds, and then drops, every peer frame until the manifest is rewritten, which needed a new file.

## Fix

Below the newest format, a node keeps `manifest.json.tmp` at the size of the finalized manifest. The activation overwrites and renames it, which needs no space.

## Cost

One small file. It does not help on a copy-on-write file system, or if the disk has been full since the node's start.
