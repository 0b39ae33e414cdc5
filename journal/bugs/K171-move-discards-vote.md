# K171: A move discards the other copy of a vote that log damage has taken

- **State:** fixed
- **Found by:** the simulation
- **Test:** `DamagedVoteTest.MoveDoesNotDiscardTheOnlyOtherCopyOfTheVote` in `tests/simulation/orphaned_entry_test.cc`

## Symptom

A Paxos quorum reported an older value than one that two replicas had stored, after damage to only one log (P7).

## Cause

The damaged replica was resynchronizing when a move's target claimed the replica of the other voter. The target rebuilt from
the two that lacked the vote, and the resynchronization skips a peer that is joining.

## Fix

A target delays its claim while a peer resynchronizes. After log damage, a replica also waits until a target that has already
claimed has joined. If that target rebuilds because its source is lost, two copies of the vote are gone, which exceeds P1.2.

## Cost

If a node is lost for good while a peer resynchronizes with it, its replacement needs `tidemark recover`, as it does while a
peer verifies.

## Evidence

The test failed before the fix. It covers the delayed claim, but not the wait for a target that has claimed.
