# K1300: A write without a timestamp is dated before its sending

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_uncertain_arrival.py`

## Symptom

`USING TIMESTAMP <now>` was refused as in the future (TS.2), a lock with a TTL was granted twice (TTL.1), and `restore --at` included a later write (PITR.1). The fix of F9 introduced all three.

## Cause

A request with an uncertain arrival had the version of the lower bound, which can precede the sending by a whole pause.

## Fix

The version is that of the upper bound, and [the interval is checked](../connection-order.md#the-arrival-is-an-interval).

## Cost

Such a write also waits for the version lead. A conditional write, an edit by index or the assignment of a collection can be refused because of its own connection's writes from the interval.
