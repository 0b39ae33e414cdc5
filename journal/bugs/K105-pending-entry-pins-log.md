# K105: One pending entry keeps the whole log, past its cap

- **State:** partly fixed
- **Found by:** model testers of replication and of storage
- **Test:** `tests/regression/durability/test_log_cap_with_pending_entry.py`
- **Known issue:** If its replica also misses entries, a shard without a quorum can make the log of its remaining node grow past `log_cap_mib` and fill the disk. Restore the quorum, if necessary with `tidemark recover`.

## Symptom

With `log_cap_mib = 8` and two failed nodes, a node retained all 335 MiB that its other shards were sent. That breaks
LIMIT.3.

## Cause

`Checkpointer::release_log` keeps the log from each stream's first entry that is not applied and flushed. A pending entry may
be one of the two copies of an acknowledged write, so the cap must not drop it.

## Fix

Once a replica's pending and unconfirmed entries are older than the cap, and all its committed ones are flushed, the
`Checkpointer` appends them again and releases the log before the copies. The replay of release 0.4 already accepts repeated entries.

Open: formats 1 and 2, because it was not checked that release 0.3 replays repeated entries; and committed entries beyond a
gap in a stream, which are not in memory and would have to be read from the log. The second case has no test.

## Cost

Those entries are written again at most once in 20 checkpoint cycles.

## Evidence

The test failed without the fix. It passes in format 3, and fails as expected in format 2. In one run that killed the node after
the release of the log, all 64 pending writes were committed when the quorum returned.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), which closes the part of formats 1 and 2.
