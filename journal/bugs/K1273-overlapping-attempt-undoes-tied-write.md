# K1273: An overlapping attempt on another connection can undo a write with its timestamp

- **State:** open
- **Found by:** a test of the fix of [K1122](K1122-attempts-with-equal-timestamps-alternate.md)
- **Test:** `tests/regression/write_order/test_connection_order.py::test_overlapping_attempt_does_not_undo_write_with_its_timestamp`

## Symptom

Two writes of one cell are pipelined with one timestamp. A speculative attempt of the first reaches another connection before the second has committed, and wins.
On the reference WAN, attempts after 5 and 35 ms won, and those after 80 ms were refused. Strictly increasing timestamps, which all recommended settings have, exclude it.

## Cause

A timely attempt is not checked, and the search of a late one reads only committed writes. Counters of different event loops then decide.

## Options

[Those tried and rejected](../tied-attempts.md#what-remains).
