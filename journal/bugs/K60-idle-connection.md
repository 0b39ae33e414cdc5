# K60: The drift allowance of an idle connection has no bound

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/write_order/test_write_order.py::test_idle_time_hides_no_delay`

## Symptom

After 15 idle minutes, a write that was delayed by 200 ms undid a delete (P9.1).

## Cause

The calibration grew by 200 ppm of the idle time.

## Fix

A correct clock has no allowance, and a wrong one at most 2 ms per request.

## Evidence

The test, which reads the allowance of 10 s from `WRITETIME`, failed before the fix and passes with it.
`ClientClockTest.IdleTimeHidesNoDelay` covers 15 minutes and 10 hours. The 15-minute reproduction was not run again.
