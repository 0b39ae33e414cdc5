# K1797: After a lossy recovery, a copy that has lost its join stays divergent

- **State:** open
- **Found by:** a tester (a model) of the fix of [K1703](K1703-replay-commits-voided-entries.md)
- **Test:** `LostJoinRecoveryTest.ReplicasAgreeAfterLossOfThePeerWithTheWrite`, an expected failure with a control

## Symptom

A node has just been rebuilt. While one peer is down, it and the other acknowledge writes. Then damage takes its records of the join, and that other peer loses its disk. `recover` keeps the lagging copy and
warns of lost writes. `QUORUM` reads through the damaged node still returned about 380 of those rows after 30 s, and `verify` failed (P5.2), in 2 of 2 runs. Release 0.6 refuses this recovery.

## Cause

Without its claim, the copy counts as empty, and the rebuild merges into a store that has the replayed entries of the other streams. `Join` removes a copy only if its claim is overtaken, or if its own stream has pending entries.

## Why it is open

No fix was built. A removal would make the replicas agree, but delete the last copy of acknowledged rows. The fix of K1703 does that if the node has also coordinated writes: about 350 rows in 3 of 4 runs, all
within the loss that `recover` announces. A better fix lets `recover` merge or export such a copy; `recover --export` now refuses it as incomplete.
