# K1410: A stop of the hardware clock for about one round trip can misorder a slow write

- **State:** fixed
- **Found by:** a new unit test of the clock's polls. It has not been reproduced on real nodes.
- **Test:** `TimelyWriteTest.PollsRevealStopOfOneRoundTripBehindSlowWrites`

## Symptom

On the reference WAN, a node's hardware clock and its client's clock stop for 65 to 80 ms. A write of the next 200 ms that also takes 150 ms longer than usual
is acknowledged below a write that was acknowledged before it started. Stops of 20, 50, 110 and 300 ms misordered nothing.
The model counts 394 such writes in 36 seeds without the [confirmation polls](../front-end-cost.md), and 334 with them.

## Cause

By the code: a slow write is acknowledged if a later poll's answer is at most a version lead above the upper bound at its arrival ([K14](K14-hardware-clock-stop.md)).
The answer of a time server in the same region is already half the uncertainty below that bound, and the version is not a lead above it.

## Fix

The comparison of hardware clocks of [K1494](K1494-relay-stop-lowers-child-bounds.md) also shows a node its own stop. If that is longer than the version lead, the node
drops its samples, and acknowledges no write whose version it assigned before. The answer for which a slow write waits is the one that reveals the stop.
An answer that is delayed on its way back hides as much of the stop, and then only the earlier check applies.

`ClockTest.ReplicaClocksExposeSuspendedMachine` plants the omission of the replicas' clocks, which the new check made harmless. That case now runs without hardware times
in the replies, as beside release 0.6, and the correct code runs both with and without them.

## Cost

After a stop of over 30 ms, the node's writes in flight get `WriteTimeout`, new ones wait for its next poll, and those stamped before that can get `Unavailable`.
With four of 51 nodes stopped for 100 to 250 ms every second, 1.1% of the ordinary inserts failed, instead of 0.3%.
