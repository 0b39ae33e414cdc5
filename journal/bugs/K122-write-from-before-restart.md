# K122: A write from before a restart gets a wrong error

- **State:** fixed
- **Found by:** the audit
- **Test:** `tests/regression/write_order/test_write_order.py::test_write_from_before_a_restart_gets_a_true_error`

## Symptom

A synchronized node answered "clock is not synchronized" after a second.

## Cause

A request that can never get a version was handled as one that waits for the clock.

## Fix

It gets `Unavailable` at once, with the cause. The refusal itself is right: the cluster time may have jumped before the
node started.

## Evidence

The test failed before the fix and passes with it.
