# K1236: The manual's Node.js code has two timestamp generators

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F19
- **Test:** `tests/integration/test_recommended_settings.py`

## Symptom

A write could lose to one that its connection had sent earlier, in half of the rounds (P9.4).

## Cause

The manual's generator stamped the idempotent statements, and the driver's own all others. Each counts microseconds from zero within a millisecond.

## Fix

The client uses the manual's generator. The test client asserts that.

## Cost

None.
