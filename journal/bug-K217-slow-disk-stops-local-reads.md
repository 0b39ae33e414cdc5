# K217: A cut-off node with slow syncs refuses all local reads

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_slow_disk_without_clock.py::test_cut_off_node_with_slow_syncs_answers_local_reads`
- **Known issue:** A node that has no clock majority, and whose disk takes over 2 s for a sync, answers `LOCAL_ONE` reads with `Unavailable`, even for rows without a TTL.

## Symptom

A node whose syncs take 3 s is cut off. Every `LOCAL_ONE` read fails with "The node's clock is not synchronized with its
peers" (P5.3, P14.4).

## Cause

Since the fix of K18, `extend_reading_limit` (`src/clock/clock_synchronizer.cc`) raises the limit only once it is
durable. It leads by 2 s, so it has passed when a slower sync ends. Every read needs a clock reading, also if no cell
has a TTL.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: no sync delay.
