# K356: After a stop of one node's hardware clock, a connection's deletes lose to earlier inserts

- **State:** fixed
- **Found by:** a developer, from an anomaly in a model tester's recorded history
- **Test:** `tests/regression/write_order/test_delayed_write_after_clock_stop.py::test_delete_wins_on_connection_that_was_used_after_clock_stop`

## Symptom

A node's hardware clock stops for 1 s, and it handles a request before its next poll. Two seconds later, a delete on that connection is
acknowledged. A delayed insert that started before the delete undoes it (P9.2).

## Cause

Against the outdated bounds, the client's clock seemed 1 s ahead. `ClientClock` kept that measurement until two further requests, a
second apart, had contradicted it. Their versions were 1 s too low.

## Fix

A connection discards a measured lead if the bounds have jumped forward by at least as much since its previous request.
[K369](K369-clock-stop-discards-real-client-lead.md) narrows that.

## Evidence

The test failed in 3 of 3 runs without the fix, and passes with it. So does `ClientClockTest.DiscardsMeasurementAgainstStoppedHardwareClock`.

## Fix in release 0.6

The measurement and its unit test are deleted; see [uncalibrated timestamps](../uncalibrated-timestamps.md).
