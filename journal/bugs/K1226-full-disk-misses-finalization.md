# K1226: A node with a full disk that misses a finalization serves no strong read

- **State:** open
- **Found by:** a tester (a model)
- **Test:** None

## Symptom

After `upgrade finalize --down-node` for a node with a full disk, its `QUORUM` reads time out, and it loses its clock, until it has space (DISK.1). Release 0.6 has this too.

## Cause

`FormatBarrier` holds, and then drops, every peer frame until the manifest is rewritten, which needs a new file.

## Fix

Not attempted. The node could keep space for its manifest.

## Cost

None.
