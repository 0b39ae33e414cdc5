# K805: All nodes of a large cluster dial the time servers when one fails

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `ClockTest.ChangeOfTimeServersMakesFewNodesPollThem`, `RelaySelectorTest.FallbackWaitsLongerWhileParentAnswers`

## Symptom

When east's time servers lost power, up to 278 of the 290 other nodes had no clock, in all regions, and most lacked it for 6 s. The replacement of one time
server raised the median uncertainty from 66 to 539 ms.

## Cause

Every node polled all time servers itself during a change of them, although only they and the rebalance coordinator use the result. It also did so after
0.6 s without relayed bounds. Each remaining server then had about 290 TLS handshakes and 580 polls per second, when five of six were needed. The
shares of the two paths were not measured.

## Fix

Only the 18 lowest active ids track a change. A node whose parent still answers leaves the direct polls to that parent for 3 s.
