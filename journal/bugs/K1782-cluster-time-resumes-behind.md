# K1782: TTLs end late after a power loss of all nodes beside a wall clock that is behind

- **State:** open
- **Found by:** the `cql` simulation, seed 10017614 of `b2387cfb`
- **Test:** the expected failure is `OpenClockBugTest.ClusterTimeCountsOutageBesideOneLaggingWallClock`

## Symptom

A read returned a cell 1.5 s after the expiry that its timestamp gives. The seed has had another history since.

## Cause

After a power loss of all nodes, with one wall clock 28 s behind, the cluster time resumed 2.18 s behind the true time. Expiry follows the cluster time.

## What remains

No fix was attempted. The simulation's model [allows that lag](../fault-test-review.md#the-remaining-weak-checks-of-release-06).
