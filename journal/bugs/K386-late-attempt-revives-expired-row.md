# K386: A late attempt revives an expired row

- **State:** fixed
- **Found by:** a review of release 0.5
- **Test:** `tests/fault/test_client_clocks.py::test_ttl_counts_from_the_timestamp`

## Symptom

An attempt of `INSERT ... USING TTL 2` that was 4 s late made the row visible again.

## Cause

The coordinator added a write's age to its TTL, so that it counted from each arrival.

## Fix

A TTL counts from the timestamp, so all attempts of a call expire together. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
