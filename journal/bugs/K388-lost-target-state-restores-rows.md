# K388: Log damage leaves a move's imported rows, which return with a later move

- **State:** fixed
- **Found by:** a reading of the fix of [K330](K330-lost-replica-state-restores-rows.md)
- **Test:** `LostTargetStateTest.ImportedRowDoesNotReturnAfterRedirectedMove` in `tests/simulation/lost_state_test.cc`

## Symptom

A deleted row returned on one replica (P2).

## Cause

A move's target ingests a snapshot's files without a flush, so its checkpoint can be lost in a crash that the rows survive. If log damage also
takes its state record, the replica is absent, and K330's fix finds no entry that betrays the rows. The move goes elsewhere, the other
replicas purge a tombstone, and a later move to this node merges its snapshot with the old rows.

## Fix

After log damage, a node clears every shard that has ever moved in its region and for which it has no state, unless it holds that replica.

Clearing a shard at the start of every move would cover more causes, but costs a flush per move. No other cause was found: with a
stalled log, the target imported nothing in 5 s, and damage to the log's last group makes the disk an old one.

## Evidence

The test fails without the fix. It removes the checkpoint itself, because the simulated store flushes it earlier than RocksDB. The bug was not
reproduced on real processes.
