# K105: One pending entry keeps the whole log, past its cap

- **State:** fixed
- **Found by:** model testers of replication and of storage
- **Test:** `tests/regression/durability/test_log_cap_with_pending_entry.py`, `PinnedLogTest.EntriesBeyondGapKeepNoOldLogAndSurviveRestart`

## Symptom

With `log_cap_mib = 8` and two failed nodes, a node retained all 335 MiB that its other shards were sent. That breaks LIMIT.3. The first fix left the case of a replica that also misses entries.

## Cause

`Checkpointer::release_log` keeps the log from each stream's first entry that is not applied and flushed. A pending entry, or a committed one beyond a gap, may
be one of the two copies of an acknowledged write, so the cap must not drop it.

## Fix

Once such entries are older than the cap, `EntryCopier` appends them again, and the log before the copies is released. Pending and unconfirmed entries come from memory.
Committed ones come from one pass over the log for all such replicas of a loop, and are logged as catch-up logs them, so release 0.6 replays them too.
The originals are released only if the replica has committed nothing meanwhile, and every applied sequence is flushed or copied. A damaged or skipped record thus keeps the log.

Recording the ranges beyond the gap in the checkpoint was rejected: the rows would survive, but a peer's rebuild needs the entries themselves.

With a pass in every checkpoint cycle and no wait for a standstill, 3,100 seeds of five scenarios released the log behind a gap 625 times without a violation. Omitting the copies loses the writes in the scripted test.

## Cost

Uncommitted entries are written again at most once in 20 checkpoint cycles. The log is read again only after it has grown by the cap and by the size of the last copies. A gap in the replica's own stream, which lasts only while it fetches its tail from a peer, still keeps the log.
