# K1723: After a step of the wall clocks by over a minute, a request that is delayed by as much looks new

- **State:** open
- **Found by:** earlier tests and reviews (models); it was a known issue without an id
- **Test:** `OpenClockBugTest.RequestThatIsDelayedByALongStepIsRefused`, an expected failure

## Symptom

A request that was stamped just before all wall clocks stepped back by two minutes, and arrives two minutes later, is accepted as timely. It can undo the writes of the meantime (P9, beyond its assumptions).

## Cause

After such a step, [the repeated timestamps get new versions](../../docs/clock.md#timestamp-epochs). The request has the bytes and the arrival of a new call.

## What remains

Refusing the repeated timestamps, as after a shorter step, would refuse all writes for the length of the step, which can be hours.
