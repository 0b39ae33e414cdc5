# K369: After a hardware clock's stop, delayed inserts of a client that is ahead undo its deletes

- **State:** fixed
- **Found by:** a model tester of recent fixes
- **Test:** `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_client_lead_survives_clock_stop`

## Symptom

A client's clock is 0.8 s ahead, and its connections have measured that. The hardware clock of one node stops for 1 s. The next request
to that node is an insert that is delayed by 0.9 s. It is acknowledged, and undoes the client's delete that started 0.3 s after it
(BRIEF.5, P9.1, P9.2). So do further delayed inserts.

## Cause

The fix of [K356](K356-clock-stop-miscalibrates-connection.md) in `ClientClock::follow_wall_offset` discards every measured lead up to the jump of the bounds,
also one that was measured before the stop. The delayed request then seems timely, and its version is too high by the lead.

## Fix

A measured lead is discarded only if the connection was timely by the wall clock before, or if the lead is within 50 ms of the jump. A real
lead that meets one of these conditions is still discarded. The change costs nothing.

## Evidence

It showed in 9 of 9 inserts after 3 stops. With a pause alone, it showed in 0 of 9. Before the fix of K356, it showed in 0 of 9:
each insert got `WriteTimeout`.
The test failed in 10 of 10 runs.

## Fix in release 0.6

There is no measured lead to discard; see [uncalibrated timestamps](../uncalibrated-timestamps.md).
