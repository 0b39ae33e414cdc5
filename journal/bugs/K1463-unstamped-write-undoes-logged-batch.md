# K1463: A write without a timestamp undoes a later logged batch

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `UncertainArrivalTest.WriteDoesNotUndoLaterLoggedBatch`

## Symptom

An `INSERT` waited in a paused node. A logged batch with a timestamp deleted its row 200 ms later, just before the pause ended. Both were acknowledged, and the row remained in 40 of 40 cases
on the reference WAN (P9.1). Release 0.6 has this too.

## Cause

The intents were logged before the claim reached their origin, the parts followed the search, and no origin refuses the parts of a committed batch.

## Fix

A write that is slower than the version lead reserves its cells at two acceptors, so its reservation [meets the claim](../arrival-claims.md#reservations). A claim waits for the reservations of its interval,
and a reservation within a claimed interval is refused. The row now returned in 0 of 40 cases.

## Cost

A claim can wait for up to 1.5 s. A reservation has no values, so one that follows a claim of its cells gets `WriteTimeout` even if both writes commute.
