# K37: A client whose clock is behind cannot overwrite recent values

- **State:** impossible
- **Found by:** a model tester of write order
- **Test:** `tests/regression/write_order/test_write_order.py::test_write_that_a_newer_one_has_overtaken_is_refused`, `tests/fault/test_client_clocks.py::test_lag_that_could_be_a_delay_is_never_adopted`

## Symptom

With a lag of 0.3 s, overwrites failed on new connections. Since the fix of K2 they fail on every connection.

## Fix

None exists beside that of K2. Execution 1: the clock is 0.3 s behind, and the write starts just after another's
acknowledgement. Execution 2: the clock is correct, every request is delayed by 0.3 s, and the write started before the
other. The bytes and arrival times are equal. The write must win in the first (P6) and lose in the second (P9), so only
a refusal is right in both.

The refusal is documented, and the tests assert it.
