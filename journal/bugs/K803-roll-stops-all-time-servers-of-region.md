# K803: `upgrade roll` restarts all time servers of a region together

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `BatchPlannerTest.TakesShareOfOneRegionAndAtLeastOneNode`

## Symptom

In the second in which east's three time servers stopped, the median node's clock uncertainty rose from 66 to 151 ms. One second later all machines were
[saturated](../saltmere-scenario.md), and they stayed so. That run restarted the nodes by a timetable, in the order of the roll's batches.

## Cause

A batch is a region's lowest pending ids, which include all its time servers, and the roll kept only their majority. That majority then spans the longest
link. In format 4 a write waits for the uncertainty, so writes in every region passed the drivers' speculation delay of 200 ms.

## Fix

`--max-region-percent` also limits the share of a region's time servers, so by default a batch has one.
