# K1722: After a stop of hardware clocks, a later write can lose to an earlier one

- **State:** open
- **Found by:** earlier tests and reviews (models); it was a known issue without an id
- **Test:** `OpenClockBugTest.WriteAfterSharedStopOfHardwareClocksBeatsAcknowledgedOne`, an expected failure

## Symptom

The machines of one region are suspended together with their clients. A write that follows gets a version below one that another region has acknowledged meanwhile (P6, beyond its assumptions).

## Cause

The node [detects a stop](../../docs/clock.md#assumptions) from the peer that it polls, which has stopped too, and from the replicas' clocks, which hide a stop that is short against the round trip. The test's histories were not traced further.

## What remains

No fix was tried.
