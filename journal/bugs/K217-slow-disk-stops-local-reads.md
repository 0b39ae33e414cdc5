# K217: A cut-off node with slow syncs refuses all local reads

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/time_servers/test_slow_disk_without_clock.py::test_cut_off_node_with_slow_syncs_answers_local_reads`

## Symptom

A node whose syncs take 3 s is cut off. Every `LOCAL_ONE` read fails with "The node's clock is not synchronized with its
peers" (P5.3, P14.4).

## Cause

Since the fix of K18, `extend_reading_limit` (`src/clock/clock_synchronizer.cc`) raises the limit only once it is
durable. It leads by 2 s, so it has passed when a slower sync ends. Every read needs a clock reading, also if no cell
has a TTL.

## Fix

While the reading is past its durable limit, a `LOCAL_ONE` read runs twice: at the limit and at the reading. Equal rows show that nothing
expired in between, so the answer holds even if the next boot repeats that time (`cql/query/select_execution.cc`). Otherwise the read waits
for the clock, as K18 requires. Replicas also record at each tick that the clock has passed their latest versions; without that, the last
written partition of each shard stayed unreadable.

A limit that leads by twice the sync time was rejected: a cold start would move the cluster time ahead by as much.

## Cost

Two reads instead of one in that state. A result with a cell that expired after the last completed sync is still refused, and so is one that
a concurrent write changes between the two reads.

## Evidence

The promise was broken in 3 of 3 runs before the fix. Both tests pass with it, with syncs of 3 s and of 30 s.
