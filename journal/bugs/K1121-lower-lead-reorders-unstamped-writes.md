# K1121: A lower version lead reorders writes without timestamps

- **State:** fixed
- **Found by:** reading the code, for an untested lead
- **Test:** `RequestStartTest.RequestWithoutTimestampFollowsTheRampOfALowerLead`

## Symptom

When the lead fell from 100 to 30 ms, a write without a timestamp got a lower version than unacknowledged writes that had started up to 70 ms earlier.

## Cause

Timestamps follow a ramp. A request without one got the new lead at once, and on each node only at its next poll, up to 200 ms after the epoch's start.

## Fix

Its version is a function of its arrival and the schedule, with the same ramp.

## Cost

During the ramp, such a write is held as one with a timestamp is, by at most the decrease.
