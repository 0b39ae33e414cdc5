# K12: Beside 0.3, log damage makes replicas diverge and a foreign directory discards healthy disks

- **State:** fixed
- **Found by:** a model tester of known issues
- **Test:** `tests/fault/test_foreign_directories.py`, `tests/upgrade/test_old_formats.py`, `tests/regression/upgrade/test_accidents_beside_old_release.py`

## Symptom

An origin lost an unacknowledged entry to log damage while a peer on 0.3 was syncing it, and the replicas stayed
different (BRIEF.4). A node on a foreign directory connected, and both peers on 0.3 moved their disks to `lost/` (P7.3).

## Cause

A status of 0.3 omits the entries that it is syncing. The origin linked its later entries across the lost one, and a peer
that already had them found no fork. The lineage check passed whenever a peer could not answer `/v1/identity`.

## Fix

Before format 3, the linked entries are followed by a jump from the gap. Every replica finds a fork and merges the others.

A node whose lineage is unconfirmed accepts connections, sends nothing, and takes the disk ids from the statuses that 0.3
sends. It does so too if its directory has a founding id that no answering member shares. In case no member
answers at its start, a replica also withholds its holders from a peer until it has compared that peer's founders.

## Cost

Such a repair merges snapshots of the shard. The first start beside only 0.3 waits for one status. As between upgraded
nodes, a directory is opened before its disk ids show that it is foreign. On a stamped foreign directory, a node
that starts before all its peers of 0.3 does not exit.

## Evidence

All four tests failed without the fix and pass with it.
Both reproductions held in 3 of 3 runs.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), so the forced fork and the observation of statuses are deleted.
