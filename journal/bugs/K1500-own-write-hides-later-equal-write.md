# K1500: A write without a timestamp undoes a later one that its own predecessor has overwritten

- **State:** fixed
- **Found by:** a developer (a model) by reading, and a tester (a model) on real nodes
- **Test:** `UncertainArrivalTest.WriteDoesNotUndoLaterOneThatItsPredecessorHides`, `ClaimTableTest.WriteThatEqualsClaimRefusesNextClaimOfItsConnection`

## Symptom

A `DELETE` and an `INSERT` of one connection waited in a paused node. Another client deleted the row 0.2 s later. All three were acknowledged, and the row existed, in 80 of 80 trials (P9.1).

## Cause

The first write equals the other client's, so it passes its check, and overwrites it. The search of the second, which is repeated after a conflict, then finds only its own connection's write, which is exempt.

## Fix

A write whose search finds another connection's write in its cells loses that exemption. If the equal write follows the claim instead, its origin keeps it as a claim of its own version.

## Cost

The connection's next write of other values to those cells gets `WriteTimeout` without effect. Writes below a claim of their partition use the memory of claims.
