# K197: A prepared write with a large constant bypasses admission, and other tenants' small writes fail

- **State:** open, not reached
- **Found by:** a model tester of limits
- **Test:** `tests/regression/test_prepared_literals.py::test_prepared_write_with_large_constant_spares_other_tenants`
- **Known issue:** Hundreds of concurrent executions of a prepared write with a constant of a megabyte or more stall the node, and other tenants' writes fail. Pass large values through bind markers.

## Symptom

A tenant prepares an `INSERT` with a constant of 2 MB, within its quota, and keeps 400 executions in flight. The coordinator
reaches 431 MiB of 512. Other tenants' single-row writes get `Unavailable`, `Overloaded` or `WriteTimeout` (P8.3, P13.3).

## Cause

Admission counts only the few bytes of the `EXECUTE`, and `estimate_held_bytes` (`src/cql/query/write_execution.cc:33`)
returns zero for a write of one row. The mutations are therefore neither in a request budget nor in the write window.

## Evidence

It repeated in 4 of 4 runs, with 10 to 19 failed writes of the other tenant. With the same value in a bind marker, no write
of either tenant failed. Release 0.4 fails too, and reached 745 MiB.
