# K3: An old resend takes effect as a connection's first request

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/write_order/test_write_order.py::test_resend_on_new_connection_has_no_effect`

## Symptom

An `INSERT` or `TRUNCATE` that was 8 s old undid later writes (P9.5).

## Cause

A first timestamp that preceded its connection by 6.5 s, or at all for a schema statement, counted as proof of a wrong
clock.

## Fix

A first request never proves a lag, however old it is. A first attempt at the fix only moved the limit to a minute,
which an application's retries during an outage exceed. For a clock that is ahead, the first request's delay still
counts toward δ, up to the clock's error.

## Cost

A client that is over a minute behind is refused for the first second of each connection. One that is 1.5 to 60 s behind
cannot run schema statements.

## Evidence

The test failed before the fix and passes with it. The reproduction held in 3 of 3 runs.
