# K1703: After log damage, a rebuilt replica applies writes that it has refused

- **State:** fixed
- **Found by:** the `seal` simulation, seed 174069118 of `c17a1c3f`
- **Test:** `RebuiltOriginSealTest.VoidedEntryStaysVoidAfterRestart`

## Symptom

A write got `Overloaded`, which promises no effect, and a later read returned it. Its origin had just been rebuilt, had voided the entry after a seal, and had then restarted with a damaged log.

## Cause

Until a replica has joined, the entries of its own stream in its log are committed ones of its predecessor, so the replay applies them at once. The damage had taken the record of the join, and no checkpoint
had it yet. The replay therefore applied the replica's own pending entries, before it reached the record that voids them.

## Fix

Behind damage, the replay keeps such entries pending, as it does for a joined replica. Later records commit or void them. If no record shows a join, they are applied at the end of the replay.

## Cost

None. If the damage takes every record since the join, nothing shows the voiding either, and the entries are applied as before. The replica then joins anew; that case was not traced.
