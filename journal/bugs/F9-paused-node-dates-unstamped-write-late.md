# F9: A write without a timestamp is dated by a later request's arrival

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_connection_order.py`, `ConnectionOrderTest.OnlyUnstampedRequestHasUncertainArrival`

## Symptom

An `INSERT` waited in a paused node's socket. The row was deleted through another node, a `SELECT` followed the insert, and the node resumed. The row returned in 8 of 8 trials.

## Cause

TCP merges queued segments, and keeps the timestamp of the last.

## Fix

[An arrival is an interval](../connection-order.md#the-arrival-is-an-interval). Beyond 30 ms, the whole interval is checked for conflicts. The first fix dated the request by its start
([K1300](K1300-version-precedes-sending.md)), and missed closed connections ([K1302](K1302-closing-redates-unstamped-write.md)).
The check missed uncommitted writes until its claim became [a barrier](../arrival-claims.md#the-claim-is-a-barrier). That took no second fault: on the reference WAN,
a tester lost 3 to 6 rows per sweep of late `DELETE`s that reached the far region around the resumption.

## Cost

Such a write takes the version lead and two further round trips, and is refused if it conflicts with a write from the interval. A loop with clients wakes 100 times per second. A read that does not empty its socket costs one `ioctl`.
