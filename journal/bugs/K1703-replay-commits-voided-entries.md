# K1703: After log damage, a rebuilt replica applies writes that it has refused

- **State:** fixed, except for the target of an unfinished move (K1800)
- **Found by:** the `seal` simulation, seed 174069118 of `c17a1c3f`; a tester (a model) showed the remainder of the first fix on real nodes
- **Test:** `RebuiltOriginSealTest.VoidedEntryStaysVoidAfterRestart`, `LostJoinTest`

## Symptom

A write got `Overloaded`, which promises no effect, and a later read returned it. Its origin had just been rebuilt, had voided the entry after a seal, and had then restarted with a damaged log.

## Cause

Until a replica has joined, the entries of its own stream in its log are committed ones of its predecessor, so the replay applies them at once. The damage had taken the record of the join, and no checkpoint
had it yet. The replay therefore applied the replica's own pending entries, before it reached the record that voids them.

## Fix

Behind damage, the replay keeps such entries pending, as it does for a joined replica. Later records commit or void them.

The first fix applied them at the end of the replay if no record showed a join. That was wrong: a node that is killed while it is cut off logs no state after its entries, so one damaged range sufficed.
The voided rows appeared in 3 of 3 rounds, and with damage on both sides of the entries the replicas diverged in 2 of 5. Now the entries stay pending:

- A founder joins again with them, and its log repair commits or voids them, as for any joined replica.
- Any other copy is removed and rebuilt, once both peers are verified. Each acknowledged write is on two replicas, so one of those peers has it, as after the loss of this disk.
- Meanwhile the log is not released, because only the damaged record keeps the next replay from applying the entries.

Two options were rejected without a trial. Discarded entries would stay in the log, and a later replay would restore them. A removal at the end of the replay would delete a copy that `recover` may need.

## Cost

Such a shard is copied again, also if the damage only interrupted its first rebuild. The log grows while the copy waits for a peer, as it does during a log repair.
