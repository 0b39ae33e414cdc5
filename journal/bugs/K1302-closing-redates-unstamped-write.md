# K1302: A write without a timestamp is dated by the closing of its connection

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/write_order/test_uncertain_arrival.py`

## Symptom

An `INSERT` waited in a paused node's socket, the row was deleted through another node, and the client disconnected. The row returned in 8 of 8 trials (P9.1), as in release 0.6.

## Cause

The last frame of a read that empties the socket counted as exact. But Linux merges a FIN into the queued segment, and keeps the later timestamp.

## Fix

That frame is not exact if the peer has closed, which is asked after the read, or if a TLS alert follows it. The TLS case has no test, and a TLS key update after the frame is not detected.

## Cost

One `poll` call for a read whose interval of arrival exceeds 25 ms.
