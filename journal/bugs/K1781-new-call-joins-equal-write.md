# K1781: A new call with an earlier write's timestamp and changes can lose to a write of the meantime

- **State:** open
- **Found by:** a review of the promises (a model)
- **Test:** the expected failure is `OpenOrderBugTest.CallThatRepeatsEarlierTimestampBeatsAcknowledgedWrite`

## Symptom

A client whose clock has stepped back repeats the timestamp and the changes of an earlier write. The call succeeds, and loses to a write that was acknowledged between the two (P6).

## Cause

The call has the bytes of a further attempt, so it [joins the earlier write](../../docs/write-order.md#repeated-attempts) if the home replica has not yet received the write of the meantime.

## What remains

Strictly increasing timestamps prevent the loss. [Overload recovery](../overload-recovery.md) has the options for joining, and why attempts join at all. No other fix was attempted.
