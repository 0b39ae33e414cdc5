# K390: After `recover` has trusted an old disk, the only copy of a write is deleted

- **State:** fixed
- **Found by:** the scripted simulation tests, once they ran in format 4
- **Test:** `DiskEvidenceTest.KeepsUnconfirmedEntryAfterOperatorTrustedOldDisk`

## Symptom

Nodes 1 and 2 acknowledge a write, and node 2 fails before the confirmation arrives. Node 1 returns on an earlier copy of its disk, and `recover` continues
with it and node 3. Node 2 then returns, and deletes its copy as redundant (P12).

## Cause

Both kept copies count as current, so `RecoveryHistory::excludes_entries` compares only the committed entries of the returning copy. Before format 3, a peer
committed an entry by logging it.

## Fix

`excludes_entries` always compares the logged entries.

## Cost

A node that returns with entries that were never acknowledged needs another `recover`, which merges them.
