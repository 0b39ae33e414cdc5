# K1705: A node's failure just before a move's handover fails requests of that shard

- **State:** open
- **Found by:** the `cql` simulation, seed 176012128 of `c17a1c3f`
- **Test:** `OpenBugTest.CrashBesideMoveFailsNoRead`, an expected failure

## Symptom

At round trips of 200 ms, a replica moves in one region while the node of another region's replica fails. Strong reads through a healthy node then fail for up to half a second (DRIVER.2).
In the test, that followed 5 of 11 crashes, all in the first 1.4 s of the move. No answer was wrong. Shorter round trips were not tried.

## Cause

In the seed, the target claimed the replica about a second after the other node had lost its disk. The source stops voting at that claim, and the target starts some round trips later, so the shard has one voter meanwhile.

## What remains

No fix was tried. A claim could wait for recent statuses of both other replicas, but one of them can still fail during the handover.
