# K330: Log damage leaves rows of an absent replica, which return with a later move

- **State:** fixed
- **Found by:** the simulation (`batch` seed 4259733759 on `c0f8dfc`)
- **Test:** `tests/simulation/lost_state_test.cc`

## Symptom

Two removed intents existed again on one replica, and stayed. In the scripted test, a deleted row returns in the same way (P2).

## Cause

Log damage destroyed every state record of a replica before its first checkpoint. The replay applied the intact entries to the store. The
shard was moving away, so the replica became absent, and nothing deleted those rows. The other replicas purged the tombstones. When the
shard moved back, the snapshot was merged with the old rows.

## Fix

`Replica::finish_recovery` removes a copy that has entries but no state, unless the node still holds the replica and no move is running.
In that case it joins at once and repairs its log, as before.

## Evidence

The test fails without the fix, and passes with it. So does the seed. It was not reproduced on real processes.
