# K381: With the documented Node.js settings, a delete loses to an insert of the same millisecond

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/regression/write_order/test_write_order.py::test_delete_beats_insert_with_the_same_timestamp`, `tests/regression/write_order/test_write_order.py::test_tied_writes_of_a_connection_are_ordered_as_sent_or_refused`

## Symptom

With pauses of 0.4 s, 4 of 240 acknowledged deletes lost.

## Cause

`Date.now() * 1000` repeats. Each connection raised a repeated timestamp by a microsecond, so a speculative attempt of the insert could get the higher version.

## Fix

From format 5, a delete has a higher rank than any other write with its timestamp. The documented settings now give strictly increasing timestamps. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
