# K2: A lasting or growing delay is taken for a clock error

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/write_order/test_write_order.py::test_constant_delay_of_minutes_undoes_no_delete`, `tests/fault/test_client_clocks.py::test_wrong_clock_is_refused_until_it_is_corrected`

## Symptom

After 8 s of delayed requests, a write that was 3 or 9 s old undid a delete (P9.1, P9.5).

## Cause

The calibration forgot its minimum after 16 windows, and followed a slow growth as drift.

## Fix

No lag below a minute is ever adopted; see [the third design](../write-order.md#the-third-design).

A longer lag is adopted only if a delay on the connection cannot explain it. A connection delivers requests in order, so
no such delay makes a timestamp precede the connection's opening or its earlier requests. One of the two agreeing requests must
precede them by over 30 s, which leaves room for a driver's resends. A network, proxy or socket buffer can therefore hold requests
for any time.

## What remains

Execution 1: a client's clock steps back by two minutes, and it overwrites a deleted row. Execution 2: its clock is correct, and it
replays requests that are each two minutes old, to within 50 ms. The bytes and arrival times are equal. A conflict search cannot help,
because tombstones may be purged after 10 s. Refusing both would lock out every client whose clock is far behind, which release 0.4
documents as working and `tests/fault/test_client_clocks.py` requires. `test_constant_delay_of_minutes_undoes_no_delete` shows it.

## Fix in release 0.6

Both executions are refused: no lag is ever adopted. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
