# K976 and F38: The archive stalls after a recovery with an absent node

- **State:** fixed, but for [K1520](K1520-incomplete-batch-beside-left-out-node.md)
- **Found by:** two model testers who combined `recover` with the archive
- **Test:** `TwoReplicaClosureTest.ClosesProvisionallyAndStillMergesLeftOutCopy`, `tests/regression/backup/test_archive_after_recovery.py`

## Symptom

`tidemark recover` continues from a lagging copy while another node is absent. `tidemark archive` then fails for every keyspace, because the closed timestamps
do not advance. It succeeded once the node had returned and been merged. No restore had wrong data.

## Cause

The absent node may hold writes that a later `recover` merges with their old versions, so its shards close no timestamp until it returns or is given up.

## Fix

The two remaining replicas derive a [provisional closed timestamp](../closing-with-two-replicas.md), which holds until the next recovery. That ends the archive's series anyway.

## Cost

It needs format 6. Before the finalization, the archiver still waits until the node is merged or removed.
