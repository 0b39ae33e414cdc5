# K570: A conditional write of a lagging client is reported as undecided

- **State:** fixed
- **Found by:** a measurement for the tests of wall clock steps
- **Test:** `tests/fault/test_client_clocks.py::test_conditional_write_of_lagging_clock_is_refused_with_its_cause`

## Symptom

Every conditional write of a client whose clock was 1.8 to 7 s behind got "not confirmed in time; it may still take effect", without a word of the clock.

## Cause

`NodeDatabase::run_serial_request` refuses such a request with the same outcome as one whose round timed out.

## Fix

The error says that the write was not executed, and names the cause and the remedies.
