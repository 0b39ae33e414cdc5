# K197: A prepared write with a large constant bypasses admission, and other tenants' small writes fail

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/prepared_statements/test_prepared_literals.py::test_prepared_write_with_large_constant_spares_other_tenants`

## Symptom

A tenant prepares an `INSERT` with a constant of 2 MB, within its quota, and keeps 400 executions in flight. The coordinator
reaches 431 MiB of 512. Other tenants' single-row writes get `Unavailable`, `Overloaded` or `WriteTimeout` (P8.3, P13.3).

## Cause

Admission counts only the few bytes of the `EXECUTE`, and `estimate_held_bytes` (`src/cql/query/write_execution.cc:33`)
returns zero for a write of one row. The mutations are therefore neither in a request budget nor in the write window.

## Fix

Plain and conditional writes count the mutations that they have built in admission, the write window and the pacing of their
tenant. A prepared statement remembers that size, so its later executions wait in the queue before they build anything.

## Cost

Such writes wait or get `Overloaded` like those with bound values.

## Evidence

It repeated in 4 of 4 runs, with 10 to 19 failed writes of the other tenant. With the same value in a bind marker, no write
of either tenant failed. Release 0.4 fails too, and reached 745 MiB.

The test passes with the fix.
