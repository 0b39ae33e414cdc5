# K1441: Incoming TLS handshakes delay the clock

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `PeerNetworkTest.AcceptsConnectionsWithoutTheControlLoop`

## Symptom

After a heal, 68,000 handshakes raised the median uncertainty of the clock from 70 to 381 ms, in all regions (P14.3).

## Cause

The acceptor ran on the clock's thread. It begins 16 handshakes per iteration, so each iteration took tens of milliseconds, at the time server and again at each relay.

## Fix

The acceptor has its own thread. [The measurements and the other options](../full-size.md#handshakes) are in the journal.
In [the next run on 300 machines](../where-time-goes.md#third-table), which had less stolen CPU time, the uncertainty reached 70 ms.

## Cost

One more thread, which is idle unless a connection arrives.
