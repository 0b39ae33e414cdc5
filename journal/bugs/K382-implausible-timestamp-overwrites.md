# K382: A write with the protocol timestamp 1 overwrites live rows

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/fault/test_client_clocks.py::test_implausible_timestamp_is_refused`

## Symptom

A backfill that used an old timestamp in order to lose overwrote rows and undid deletes.

## Cause

A timestamp outside the years 2001 to 2096 was ignored, and the write dated by its arrival.

## Fix

It is refused without effect, like every timestamp that is over 7 s old or 1 s ahead. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
