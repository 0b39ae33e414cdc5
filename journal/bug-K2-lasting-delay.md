# K2: A lasting or growing delay is taken for a clock error

- **State:** partly fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_write_order.py::test_lasting_delay_undoes_no_delete`
- **Known issue:** If two requests of a connection, at least a second apart, are both delayed by the same time of over a minute, the node takes the delay for a wrong clock, and such writes can undo later ones.

## Symptom

After 8 s of delayed requests, a write that was 3 or 9 s old undid a delete (P9.1, P9.5).

## Cause

The calibration forgot its minimum after 16 windows, and followed a slow growth as drift.

## Fix

No lag below a minute is ever adopted; see [the third design](write-order.md#the-third-design).

Two executions remain that have the same bytes and arrival times: a client's clock is two minutes behind, or a queue
delays each of its requests by two minutes, to within 50 ms. Refusing both would close this, but would lock out every
client with such a clock for good, which `test_client_clocks.py` forbids. That choice was not made.
`test_constant_delay_of_minutes_undoes_no_delete` shows it.

## Cost

A client that is 50 ms to 7 s behind has only late writes (K37). One that is 7 to 60 s behind, or whose monotonic
generator stands still for over 7 s after a step, cannot write until its clock is correct.

## Evidence

The test failed before the fix and passes with it. The reproduction held in 3 of 3 runs.
