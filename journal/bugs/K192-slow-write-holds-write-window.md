# K192: One tenant's slow write makes other tenants' writes above 64 KiB fail

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tenant_isolation/test_shared_budgets.py::test_slow_write_leaves_the_write_window_to_other_tenants`

## Symptom

One sequential client inserts sets of 120 decimals of 60 KB. Another tenant's sequential writes of 100 KB wait for a second
and get `Overloaded` (P8.3). A `TRUNCATE` with a comment of 1.3 million commas delayed such writes for its whole 0.9 s.

## Cause

`may_start_request` (`src/cql/scheduling/admission_control.cc:92`) checks the node's write window before the fallback budget,
and the window has no share per tenant. A request holds it during its evaluation on a worker thread, and a schema statement
does so until it ends.

## Fix

While a write waits for a worker thread or runs on one, it counts only toward its own tenant's window. A schema statement
releases the window once it is compiled. A tenant's only large write, if of moderate size, starts beside a full window.

## Cost

Writes that return from worker threads can briefly exceed the window. The budget of running requests still bounds them.

## Evidence

It repeated in 2 of 2 runs of the test, with 7 of 21 and 6 of 18 writes refused, and on release 0.4.

The test passes with the fix.
