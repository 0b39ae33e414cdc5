# K1780: A lagging client's write can lose on a link that is faster than the link floor

- **State:** open
- **Found by:** a review of the promises (a model)
- **Test:** the expected failure is `OpenClockBugTest.LaggingWriteBeatsAcknowledgedOneOnAsymmetricLinks`

## Symptom

If one direction of a link between regions takes less than a third of the shortest round trip, a write of a client whose clock is over 30 ms behind can lose to one that was acknowledged just before (P6).

## Cause

The acknowledgement after one round trip assumes that no message is faster than the [link floor](../../docs/clock.md#the-link-floor). Round trips do not show how a link divides its delay.

## What remains

A lower `link_floor_ms` prevents the loss. [The timely credit](../timely-credit.md) has the design and what the floor gains. No other fix was attempted.
