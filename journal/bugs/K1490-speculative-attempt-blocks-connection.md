# K1490: Writes wait for 0.7 s when a region's time servers are silent

- **State:** fixed
- **Found by:** a developer (a model), with three of 90 nodes paused
- **Test:** `SilentTimeServersTest.SpeculativeAttemptsDelayNoVersion` in `tests/simulation/silent_time_servers_test.cc`

## Symptom

In the second second of the pause, the median write of west and europe took over 300 ms, and the slowest 800.

## Cause

A request older than 50 ms waited up to 0.7 s for better samples if the bounds were 25 ms wider than usual. The loss of east widens them by 60 to 80 ms, and no sample narrows them.
A speculative attempt is that old, and the later requests of its connection wait behind it.

## Fix

The threshold for an old request is 25 ms plus twice the usual width, and at most the 100 ms of all other requests. See [the trace](../silent-time-servers.md).

## Cost

On a WAN, a late write under bounds that are 25 to 100 ms wider than usual takes that much more time for concurrent, so it is refused slightly more often. No bound changes.
