# K1250: `repair --accept-loss` restores system records of an evicted copy

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `EvictedCopySuppliesNoSystemRecords` in `tests/simulation/absent_replica_test.cc`

## Symptom

After the repair, a role that was dropped during the outage logged in and dropped a table. Descriptors reverted, and a later `TRUNCATE` left about 250 of 256 rows.

## Cause

The fix of [F11](F11-evicted-replica-deletes-last-intact-copy.md) exported everything but Paxos state from an outdated copy. Its old system records contradict the
fences and floors of the other shards.

## Fix

An outdated copy exports only user stores, also if the range starts in a system store. The receiver refuses the remnants of an evicted copy that has yet to
learn of its eviction. [evicted-copies.md](../evicted-copies.md) has the options.

## Cost

Schema and roles that both peers have lost stay lost, as in release 0.6.
