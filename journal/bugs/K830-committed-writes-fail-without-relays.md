# K830: Committed writes time out when a region loses all its relays

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `ClockTest.CommittedWritesOutlastAShortLossOfTheBounds`

## Symptom

In the two seconds after east's ten lowest ids lost power, its other nodes answered 5,500 attempts with `WriteTimeout`, and 870 writes failed in all three
attempts. Only 30 attempts were refused for lack of a clock.

## Cause

Relayed bounds can have only 0.9 s left. A node needs 0.8 s to give up on its relays, and then a handshake with the time servers of other regions. So the bounds
of the whole region expired for a few hundred milliseconds. A new write waits up to a second for bounds, but a committed one failed at once, and so did its retry
on the next node.

## Fix

A committed write also waits a second for new bounds. It is suspect meanwhile, so a later poll must confirm its upper bound.

| Option | Verdict |
| --- | --- |
| Poll the time servers sooner, or keep connections to them | That is the load that [K805](K805-all-nodes-dial-time-servers.md) removed. |
| Longer leases | They bound how long a failed time server delays its replacement. |
| **Wait** | Chosen. A later acknowledgement is always safe. |
