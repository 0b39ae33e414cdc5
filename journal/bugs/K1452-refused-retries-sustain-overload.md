# K1452: The refusals of retries sustain an overload

- **State:** fixed
- **Found by:** a developer (a model), with `bench/overload_recovery.py`
- **Test:** `RetryThrottleTest` in `tests/unit/cql/retry_throttle_test.cc`

## Symptom

At 80% of the capacity, with speculation after 200 ms, the nodes executed two to three attempts per write, with or without a fault, and 5 to 40% of the writes failed.

## Cause

The `RetryGate` refuses a retry only after its coordinator has decoded, planned and encoded it.

## Fix

[The retry throttle](../retry-throttle.md) refuses the frame instead. That entry also has what still delays a recovery.

## Cost

On a busy node, a tenant whose retries are mostly refused also loses those that a silent node has made necessary.
