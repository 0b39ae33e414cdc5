# K1800: After log damage, the target of an unfinished move applies voided writes

- **State:** open
- **Found by:** reading the code for the fix of [K1703](K1703-replay-commits-voided-entries.md)
- **Test:** `LostHandoverTest.VoidedEntryStaysVoid`, an expected failure

## Symptom

The target of a move has joined, and crashes with a pending write before its cluster record shows the end of the move. A seal voids the write, and log damage takes every record of the join.
After the restart, strong reads return the write (CAS.6). It has been shown only in the simulation.

## Cause

As in K1703: without a record of the join, `finish_recovery` takes the pending entries for committed ones of the predecessor.

## Attempt

The rule of K1703, which removes the copy, was tried first for every joining replica. It was withdrawn for moves, by reading: the outgoing replica still exists, and would hand over to the same disk again.
A handover copies only that replica, so it could skip writes that the removed copy had acknowledged. A fix has to force a rebuild from both peers, also after another restart.
