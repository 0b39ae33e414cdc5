# K288: After a node returns with a lost time server epoch, the time servers never change again

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/time_servers/test_lost_time_server_epoch.py`

## Symptom

A `node add` changes the time servers while one replica is down. `recover` later continues from that replica, and the cluster
record changes. The absent nodes return and are merged. From then on, `node replace` of a time server prints "The time servers
are changing" forever, and the node never leaves (MEMBER.2). The status is healthy.

If the lost set has no running majority, the return also ends every node's clock. All writes fail, and `recover` finds
nothing to do, because it checks the record's set (P14.4).

## Cause

Since [K220](K220-returning-cluster-record.md), the recovered record supersedes the lost one, but `merge_lost_changes`
(`src/cluster/record_merge.cc`) keeps its lower time server epoch. Clock messages spread the lost epoch to every node, and
`adopt_servers` (`src/clock/clock_synchronizer.cc`) then ignores the record's sets. `completed_epoch` never equals the record's
epoch, so `plan_time_servers` never ends a preparation. The clocks may also use other servers than the record and the status name.

## Fix

No epoch exceeds its record's revision. Once the revision is 50,000 ahead, as after the first change that follows a recovery, the rebalance
coordinator raises the epoch to the revision. That supersedes every lost epoch, and costs one more change of the record.

## Evidence

Each test failed in 2 of 2 runs, and passed without the lost `node add`. The bug also showed in two random runs under load.
Both tests pass with the fix.
