# K283: After a restart, a pending entry keeps the whole log again

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/durability/test_log_cap_with_pending_entry.py::test_log_is_released_beside_pending_entry`

## Symptom

In format 4, two of six nodes fail with writes in flight, and the third replica's node is restarted. With `log_cap_mib = 8`, it then retains all
334 MiB that its other shards receive (LIMIT.3). It misses no entries.

## Cause

`Checkpointer::copy_uncommitted_entries` requires `has_flushed_all_commits`, which is false unless the replica is active and its own tail is
closed. A restarted replica needs a peer for that. This comes from reading the code.

## Fix

A replica that is verifying or resynchronizing, or whose own tail is open, also copies its uncommitted entries. The replay has restored
all of them to memory, and the copies keep their sequences, so the next boot derives the same tail fence. A replica with a damaged log, or one
that fetches its own entries, still keeps the log.

## Evidence

It showed in 2 of 2 runs after SIGKILL, and in 1 of 1 after SIGTERM. Without the restart, the node retained 73 MiB.
The case `restarted` takes 100 s while it fails, because it waits for two flush intervals.
With the fix it passes. In one run that killed the node again after the release of the log, all 192 writes in flight were committed
when the quorum returned.
