# K1782: TTLs end late after a power loss of all nodes beside a wall clock that is behind

- **State:** partly fixed
- **Found by:** the `cql` simulation, seed 10017614 of `b2387cfb`
- **Test:** `StartTimeTest.MeasurementReplacesOneWallClockThatIsSecondsBehind`; `OpenClockBugTest.ClusterTimeCountsOutageBesideOneLaggingWallClock` and `ClockFaultTest.TtlCountsOutageBesideWallClockThatIsSecondsBehind` are expected failures

## Symptom

After an outage of all time servers, with one wall clock 28 s behind, a read returns a cell after its expiry. The delay is at most the outage, and at most the clock's error.

## Cause

A cold start takes the wall clock of the earliest region, unless that is over a minute behind the last known time. Expiry follows the cluster time.

## Fix

If the machine has not rebooted, its uptime gives the time. That now replaces an earlier wall clock, as far as another region's wall clock agrees. Before, it replaced only clocks that were ahead, or over a minute behind.

## What remains

After a reboot there is no such measurement. One clock that is 5 s behind after an outage of 10 s gives the same readings as two that are 5 s ahead after one of 5 s.
The median would expire rows early in the second case, which loses them (TTL.3). A lower threshold than a minute would only narrow the range of errors.

The simulation's model permits no late expiry, so a seed with this schedule fails. One is known.
