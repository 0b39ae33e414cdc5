# K450: The load generator reports a lagging replica's row as a wrong answer

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `bench/loadgen/workload/record_table_test.go`

## Symptom

With `local degrade --disk-iops 2` on one of nine nodes, `loadgen -rate 300 -tenants 1 -records 300` reported `a0 is "", which no write stored there`.

## Cause

The checker was wrong. A replica applies the streams of the three regions independently, so it can hold an update of some attributes
before the insert from another region. P5 requires a `LOCAL_ONE` read to reflect only what its own node has acknowledged or returned. The
checker permitted a missing row for that reason, but no null attribute.

## Evidence

On the reference WAN it showed in 1 of 3 runs, through the degraded node, and in 0 of 3 with reads at `QUORUM`. With the new checker, 6 of 6 runs
had no wrong answer, and 5 to 28 lagging reads each.

## Fix

A row without its insert counts as a lagging read, like a missing row. It is still a wrong answer in a strong read, through the node that
acknowledged the insert or a write to a null attribute, and from 30 s after the load on. So is a row that shows only a part of the insert or of an
update. A missing row is now checked against the writes to all attributes, not only the first.
