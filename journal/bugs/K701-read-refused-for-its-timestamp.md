# K701: A plain read that waits for the clock is refused for its timestamp

- **State:** fixed
- **Found by:** the `cql` simulation
- **Test:** `SessionTest.PlainReadWaitsForTheClockWhateverItsTimestamp` in `tests/unit/cql/session_test.cc`

## Symptom

A client whose clock is over 7 s behind gets `Invalid` for a `SELECT` at `LOCAL_ONE` or `QUORUM`, on a node that has just started or resumed.
Only `SERIAL` reads use their timestamps.

## Cause

Reads and writes share the wait for the clock, which checked the timestamp of both.

## Fix

It checks the timestamp only if the request needs a version.
