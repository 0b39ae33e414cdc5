# K1003: A TTL can end early just after the time servers restart

- **State:** fixed
- **Found by:** the simulation
- **Test:** `ClockTest.OverlappingRestartsBesideALaggingWallClockDoNotAdvanceTheClusterTime`

## Symptom

Three seconds after a series of crashes and reboots of most nodes, a row with a TTL of 1 s was absent 0.1 s after its write (`cql` seed 225 on `08a90d50`).

## Cause

The cluster time resumed 1.04 s ahead. A starting time server waits for a peer's recent ceiling instead of jumping to it, but it judged that recency by its estimate of the time, which is the
earliest region's wall clock. If that was behind, the ceiling seemed old. The first guess, that any restart from the ceilings jumps, was wrong.

## Fix

A ceiling above the estimate is awaited for one lease from its first report, on the hardware clock. Without that, the test's cluster time is up to 1.5 s ahead. Seed 225 passes with this change alone.

## Cost

Beside a wall clock that is behind, a restart of all time servers can take up to 2 s longer.
