# K952: A delayed `SERIAL` read gets `Invalid`

- **State:** open
- **Found by:** the audit
- **Test:** none
- **Known issue:** A `SERIAL` read that reaches its node over 7 s after it was stamped gets `Invalid` instead of `ReadTimeout`, so drivers do not retry it. Execute it again.

## Symptom

The audit's client stalled twice for 7 to 8 s. Its waiting writes got `WriteTimeout`, and its `SERIAL` reads got `Invalid` with the same message.

## Cause

`make_timestamp_error` in `src/cql/session/request_stamper.cc` uses a timeout only for writes.

## Fix

None yet. A `ReadTimeout` up to an age of a minute would match the writes.
