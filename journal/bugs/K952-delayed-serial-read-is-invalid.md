# K952: A delayed `SERIAL` read gets `Invalid`

- **State:** fixed
- **Found by:** the audit
- **Test:** `tests/regression/write_order/test_delayed_serial_read.py`

## Symptom

The audit's client stalled twice for 7 to 8 s. Its waiting writes got `WriteTimeout`, and its `SERIAL` reads got `Invalid` with the same message.

## Cause

`make_timestamp_error` in `src/cql/session/request_stamper.cc` used a timeout only for writes.

## Fix

The read gets `ReadTimeout` up to an age of a minute, as writes get `WriteTimeout`. The simulation no longer accepts `Invalid` for it.
