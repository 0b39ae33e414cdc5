# K376: After a hardware clock's stop, some connections' deletes still lose to earlier inserts

- **State:** fixed
- **Found by:** a model tester of the last fixes
- **Test:** `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delete_wins_after_first_request_during_clock_stop`

## Symptom

A node's hardware clock stops for 1 s, and it handles a request before its next poll. A later delete on that connection is undone by an insert
that started 200 ms before it (BRIEF.5, P9.2). This remainder of [K356](K356-clock-stop-miscalibrates-connection.md) needs one of two conditions:

- The request is the connection's first, and is delayed by 100 ms. This is a regression from the fix of K369.
- The client's clock is 30 ms ahead.

## Cause

`ClientClock::follow_wall_offset` keeps a measured lead that exceeds the jump of the bounds by over 10 ms. On a connection that has not
been timely by the wall clock, it also keeps one that is over 50 ms below the jump.

## Evidence

Both cases showed in every run. Before the fix of K369, only the second did (1 run). With a timely request and a correct clock, or without a
request during the stop, it never showed.

## Fix in release 0.6

There is no measured lead to keep; see [uncalibrated timestamps](../uncalibrated-timestamps.md).
