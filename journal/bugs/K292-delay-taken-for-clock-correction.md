# K292: A lasting delay is taken for the correction of a clock that is ahead

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/write_order/test_delay_of_clock_ahead.py`

## Symptom

A client's clock is constantly 2 s ahead, and both of its connections have measured that. One connection then delays its requests by 2 s, in order.
After a second of that, its inserts undo the deletes that the client started 1 s after them. That breaks P9.1 and P9.2.
[K2](K2-lasting-delay.md) says that a network can hold requests for any time.

## Cause

`ClientClock::recalibrate_after_step` sets `is_corrected` for samples that are timely without an offset, and drops the measured offset after
a second of them. A delay within about 50 ms of the clock error gives the same samples as a correction, except that
its timestamps do not decrease.

## Attempt

Accept a correction only after a decreasing timestamp. That passed the test. But a clock that is corrected while its connection is idle
shows no decrease either: its bytes and arrival times are those of the delay. That connection then stayed 2 s late, and 5 of 5 overwrites
were refused 5 s after the correction, against none without the change. Its writes would also be exposed to
[K295](K295-delete-of-lagging-client-is-undone.md). A correction is far more common than a delay that equals the clock's error, so
the attempt was undone.

## Evidence

30 of 40 deletes were undone. None was with a correct clock, or with one that is 3 s ahead.

## Fix in release 0.6

No connection measures an offset. A clock that is up to 1 s ahead is held, and any other refused; see [uncalibrated timestamps](../uncalibrated-timestamps.md).
The test now uses a lead of 0.9 s.
