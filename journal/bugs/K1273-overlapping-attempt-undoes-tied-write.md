# K1273: An overlapping attempt on another connection can undo a write with its timestamp

- **State:** partly fixed
- **Found by:** a test of the fix of [K1122](K1122-attempts-with-equal-timestamps-alternate.md)
- **Test:** `tests/regression/write_order/test_connection_order.py::test_overlapping_attempt_does_not_undo_write_with_its_timestamp`; `DelayedStatementTest.OverlappingAttemptsDoNotUndoThirdWriteWithTheirTimestamp` is an expected failure

## Symptom

Two writes of one cell are pipelined with one timestamp. A speculative attempt of the first reaches another connection before the second has committed, and wins.
On the reference WAN, attempts after 5 and 35 ms won, and those after 80 ms were refused. Strictly increasing timestamps, which all recommended settings have, exclude it.

## Cause

A timely attempt is not checked, and the search of a late one reads only committed writes. Counters of different event loops then decide.

## Fix

A write that follows another with its timestamp on its connection has [a higher rank](../tied-attempts.md#the-rank-of-a-follower). So an attempt that is the first of its timestamp on the other connection loses.

## What remains

An attempt that follows a tied write there has that rank too, and [the counters decide](../tied-attempts.md#what-remains). A timely attempt also beats a late follower that is uncommitted.

A follower that edits a list by index [finds other attempts through their reservations](K1761-attempt-of-update-misses-tied-removal.md). Extending that to all followers was not built: each would pay for a reservation,
and the timely attempt that beats it makes none.
