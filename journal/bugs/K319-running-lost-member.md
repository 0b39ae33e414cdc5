# K319: A lost member that returns without a restart is never merged

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_return_of_lost_member.py::test_lost_member_exits_after_heal`

## Symptom

Node 5 replaces node 2 and is then partitioned. A recovery continues from an older image. After the heal, `recover` ignores node 5,
and none of its 200 rows return (RECOVER.3). Its next start fails with "node 5 is not a member of cluster".

## Cause

Since [K253](K253-returning-lost-moves.md), the recovered record always has the higher revision, so gossip replaces the running node's
record. `IdentityMonitor::merge_initial_record` merges only the record that the node started with.

## Fix

- A running node merges its last record before the recovered one (`merge_previous_record`). If it is no member, it sends that record to the members.
- It does not store a record that lacks it, unless that record has removed it.
- If an earlier release has stored such a record, the node registers as a spare at its start, and `recover` merges its copies.

## Cost

In the last case, `node add` must be repeated. The return can still cause the outage of [K321](K321-resumed-node-outdates-image.md).

## Evidence

It showed in 6 of 6 runs. All rows were merged after a restart instead of the partition, and in 3 of 3 runs before the fix of K253.
With the fix, all 200 rows were merged after a partition, a pause, and a start on release 0.4.

## Since release 0.6

[Membership is never merged](../forked-catalogs.md). A node whose addition is lost exits and keeps its directory, which can be exported.
