# K421: A correct client gets `Invalid` after faults of the time servers

- **State:** partly fixed
- **Found by:** the simulation
- **Test:** `RequestStartTest.TimestampOfTheTimeServersWallClockIsNotBlamedOnTheClient`, and `simulate --scenario cql --with truncate,drop,alter,roles,prepared,faults --first-seed 2067`; the expected failure is `OpenClockBugTest.NodeThatPollsOnlyRelaysDoesNotBlameCorrectClient`

## Symptom

After a restart of all time servers, a node with a wrong wall clock refused a correct timestamp as 1.4 s ahead, with `Invalid` instead of `Unavailable`. No data was wrong.

In format 4, a correct timestamp was also refused as 28 ms ahead. That was not traced; release 0.7 does not serve in that format.

## Cause

The cluster time had restarted behind the wall clocks, and the next epoch was not yet agreed. Only the node's own wall clock could show that the client was right.

## Fix

A timestamp that agrees with the measured wall offset of the time servers gets `Unavailable`. The first attempt used the median that is nearest to zero,
which is zero between a wrong and a correct server; so both middle values count. A node that polls only relays has no such measurement.

## Cost

One more read of a sequence lock per request.
