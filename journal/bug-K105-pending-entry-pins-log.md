# K105: One pending entry keeps the whole log, past its cap

- **State:** open, not reached
- **Found by:** model testers of replication and of storage
- **Test:** `tests/regression/test_log_cap_with_pending_entry.py`
- **Known issue:** While a shard with a write in flight has no quorum, the log of its remaining node grows past `log_cap_mib`, and can fill the disk. Restore the quorum, if necessary with `tidemark recover`.

## Symptom

With `log_cap_mib = 8` and two failed nodes, a node retained all 335 MiB that its other shards were sent. That breaks
LIMIT.3.

## Cause

`Checkpointer::release_log` keeps the log from each stream's first entry that is not applied and flushed. A pending entry may
be one of the two copies of an acknowledged write, so the cap must not drop it.

## Fix

None was built. Old pending and unconfirmed entries would have to be logged again at the end of the log, in a way that the
replay and the log repair of all compatible releases read correctly.

## Evidence

The test fails as expected.
