# K184: A client whose clock is 2 s behind cannot create a table, and one 10 s behind cannot write

- **State:** impossible
- **Found by:** a model tester of write order
- **Test:** `tests/fault/test_client_clocks.py::test_schema_statement_of_client_that_is_seconds_behind_is_refused`, `tests/fault/test_client_clocks.py::test_wrong_clock_is_refused_until_it_is_corrected`

## Symptom

The statements get `WriteTimeout` on every attempt, although nothing conflicts with them (DRIVER.1, P4.3).
`docs/write-order.md` states the limits for plain writes and schema statements, but not for conditional writes.

## Cause

`ClientClock` takes any lag below `kMinClockLag` for a delay. The test in `tests/fault/test_client_clocks.py` in which a
client 3 s behind created and altered a table now expects its `TRUNCATE` to fail instead.

## Failed attempt

`250709e` accepted schema additions of up to 7 s if all requests of their connection showed the same lag. It was reverted, because a resend on a
new connection has the same bytes and arrival times, and then took effect beyond the 1.5 s of P9.5.

The same holds for writes. Execution 1: the clock is 10 s behind, and a write starts now. Execution 2: the clock is correct, and every request of
the connection is a resend that is 10 s old. P9.5 requires a refusal in the second, and a conflict search cannot replace it, because the
tombstones of that time may be purged.

## Evidence

With a lag of 2 s, `CREATE TABLE` and a conditional write failed in 3 of 3 trials. They succeeded in 3 of 3 on release 0.4,
and with a lag of 0.45 s.

## Release 0.6

The two executions above leave only a refusal. It now applies to every larger lag too, and its error names the difference and the remedies. See
[uncalibrated timestamps](../uncalibrated-timestamps.md).
