# K1122: Late attempts of two calls with one timestamp can alternate

- **State:** open
- **Found by:** the `cql` simulation, once it sent equal timestamps
- **Test:** `tests/regression/write_order/test_connection_order.py::test_late_attempt_does_not_undo_late_write_with_its_timestamp`

## Symptom

One client sends two writes of one cell with the same timestamp, and its driver makes further attempts of both. Reads show one value, then the other, and then the first again.
It showed in 2 of 1,500 seeds with faults, equal and mixed timestamps. Strictly increasing timestamps, which all recommended settings have, exclude it.

## Cause

Ties are ordered by a counter that each attempt gets anew. A timely attempt outranks a late one, but two late ones are ordered by their event loops' sequence numbers.

## Options

No fix was built.

| Option | Obstacle |
| --- | --- |
| Refuse a late write beside any different cell of its microsecond | Refuses the late pipelines of clients with millisecond timestamps, and cannot see an attempt that is still in flight. |
| Order ties by their content | Contradicts the order of sending, and [the counter has no room](../uncalibrated-timestamps.md#equal-timestamps). |
