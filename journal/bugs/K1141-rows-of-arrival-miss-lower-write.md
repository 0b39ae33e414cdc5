# K1141: An overtaken conditional write is refuted by rows that lack a lower write

- **State:** partly fixed
- **Found by:** reading, while fixing [F13](F13-refutation-misses-lower-write.md)
- **Test:** `DelayedStatementTest.RowsOfArrivalDoNotRefuteWithoutLowerValue`, `RowsOfArrivalDoNotRefuteWithoutLowerDeletion`; `RowsOfArrivalDoNotRefuteWithoutLowerWriteOfIsolatedNode` is an expected failure
- **Known issue:** A conditional write that queues behind another and is then overtaken by a later write can answer "not applied" with values that lack a lower write that a fault has delayed, if that deleted them or has been overwritten.

## Symptom

That of F13, for any conditional write that waits for another round of its partition, and whose change a later write overrides meanwhile (CAS.6).

## Cause

Such a write cannot be applied. To spare it a timeout, [K5](K5-waiting-conditional-write.md) lets a strong read at its arrival refute it. That read has no barrier.

## Fix

The deciding round has passed its barrier. If its rows have a cell below the operation's start that the earlier rows lack, those do not count.

Nor do they if a lower write has reserved the tested cells at the start or the end of the read. That covers the writes that are slow without a fault, also if they delete or are overwritten.
A plain write that a fault keeps in its origin has no reservation, and remains.

| Option for the remainder | Result |
| --- | --- |
| No refutation by these rows | Not built. Right, but a client that waits for a lock then times out when a plain delete releases it, which `test_lock_that_a_plain_delete_releases_is_granted_once` forbids. |
| A barrier at the arrival | Not built. The rows must also reflect the running round's decision, and after that the overtaking write is there. |

## Cost

Those operations get `WriteTimeout`.
