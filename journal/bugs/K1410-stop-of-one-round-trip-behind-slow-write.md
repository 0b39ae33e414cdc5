# K1410: A stop of the hardware clock for about one round trip can misorder a slow write

- **State:** open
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

None yet. The answer would have to be compared with the write's version, and with a link floor that depends on the region of the answering node.

## Cost

None yet.
