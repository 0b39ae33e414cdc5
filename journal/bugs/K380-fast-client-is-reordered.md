# K380: A client whose clock is ahead loses its deletes to its own earlier inserts

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/fault/test_client_clocks.py::test_fast_client_keeps_its_order_across_nodes`

## Symptom

With a clock 100 ms ahead, 249 of 300 acknowledged deletes lost to the insert that the client had sent just before, through another node.

## Cause

Each connection measured the clock's error by itself, so the offsets differed by more than the two timestamps.

## Fix

A version is the timestamp plus a constant. A write that is ahead is held. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
