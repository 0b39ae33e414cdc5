# K1141: An overtaken conditional write is refuted by rows that lack a lower write

- **State:** partly fixed
- **Found by:** reading, while fixing [F13](F13-refutation-misses-lower-write.md)
- **Test:** `DelayedStatementTest.RowsOfArrivalDoNotRefuteWithoutLowerValue`, `RowsOfArrivalDoNotRefuteWithoutLowerDeletion`, `RowsOfArrivalDoNotRefuteWithoutLowerWriteOfIsolatedNode`; `RowsOfArrivalDoNotRefuteWithoutOverwrittenLowerWrite` is an expected failure
- **Known issue:** A conditional write that queues behind another and is then overtaken by a later write can answer "not applied" with values that lack a lower write that was still in flight, if a later write has also changed a tested cell.

## Symptom

That of F13, for any conditional write that waits for another round of its partition, and whose change a later write overrides meanwhile (CAS.6).

## Cause

Such a write cannot be applied. To spare it a timeout, [K5](K5-waiting-conditional-write.md) lets a strong read at its arrival refute it. That read has no barrier.

## Fix

The deciding round has passed its barrier. If its rows have a cell below the operation's start that the earlier rows lack, those do not count.

Nor do they if a lower write has reserved the tested cells at the start or the end of the read. That was thought to cover all writes that are slow without a fault.
But a late plain write makes no reservation, nor does a timely one from the far region: a tester (a model) got such a refutation beside a lower `DELETE` in 144 of 144 trials with a client stall of 50 or 90 ms, and in 7 of 72 without one.

So those rows now count only if a write at or above the operation's start has changed a tested cell, as the release of a lock does. Otherwise the condition holds because of the lower writes alone. None of the tester's trials then broke the promise.

If a later write has changed a tested cell, it can still hide a lower one that was in flight. That needs no fault.

| Option for the remainder | Result |
| --- | --- |
| No refutation by these rows | Not built. Right, but a client that waits for a lock then times out when a plain delete releases it, which `test_lock_that_a_plain_delete_releases_is_granted_once` forbids. |
| A barrier at the arrival | Not built. The rows must also reflect the running round's decision, and after that the overtaking write is there. |

## Cost

Those operations get `WriteTimeout`. An overtaken operation that has waited makes one more local search.
