# K1670: One short pause fails a third of a bulk load without timestamps on the WAN

- **State:** fixed
- **Found by:** a tester (a model) of the fix of F9
- **Test:** `LateWriteLimitTest.GrowsAtTheWanLatencyOfClaimedWrites`

## Symptom

On the reference WAN, four connections sent 16,000 inserts of distinct keys without timestamps to europe, in two bursts that each waited 0.15 s in the paused node.
Over 5,600 got `Overloaded`, in 14.5 s. With claims at two acceptors none failed, in 4.1 and 9.3 s. With east as the coordinator, none failed either.

## Cause

A tenant runs 128 late writes per loop, and more only while they finish within 250 ms. Since [a claim is a barrier](../arrival-claims.md#the-claim-is-a-barrier), it takes the round trip to the farthest region,
so claimed writes missed that target on idle replicas. About 400 ran per second, and the rest expired after 7 s. The barrier had been measured only without the WAN.

## Fix

A write that needs a claim has a target of 500 ms. On a busy machine, the load then had no failure in two runs, of 4.4 and 4.5 s. One run without the fix failed 4,438 writes, in 14.4 s.

| Option | Result |
| --- | --- |
| Raise the target of all late writes | Not built. It would change the handling of an overload by writes with timestamps, which make no claim. |
| 1 s for claimed writes | Built. It [did not help beside a slow disk](K1671-slow-replica-fails-claimed-backlog.md), and would let the limit grow while claims seal overloaded replicas, which they do after 600 ms. |
| **500 ms for claimed writes** | Chosen. |

## Cost

Claimed writes can queue at the replicas for 250 ms longer before their limit shrinks. The effect on other tenants was not measured.
Release 0.6, which makes no claims, takes 1.0 s for this load. The target is a constant, so a much longer WAN would exceed it again, as [a slow replica does](K1671-slow-replica-fails-claimed-backlog.md).
