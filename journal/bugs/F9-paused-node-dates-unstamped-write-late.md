# F9: A write without a timestamp is dated by a later request's arrival

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py`, `ConnectionOrderTest.UncertainArrivalMakesOnlyUnstampedRequestLate`

## Symptom

An `INSERT` waited in a paused node's socket. The row was deleted through another node, a `SELECT` followed the insert, and the node resumed. The row returned in 8 of 8 trials.

## Cause

TCP merges queued segments, and keeps the timestamp of the last.

## Fix

[An arrival is an interval](../connection-order.md#the-arrival-is-an-interval). Beyond 30 ms, the request is dated by its start and checked as a late write.

## Cost

Such a write takes a further round trip, and is refused if it conflicts with a write from the interval. Like any late write, it can lose to one from that interval which the check cannot see yet
([K295](K295-delete-of-lagging-client-is-undone.md)). A loop with such clients wakes 100 times per second. A read that does not empty its socket costs one `ioctl`.
