# K802: Rarely used links send 15 empty datagrams per message

- **State:** fixed
- **Found by:** the scenario on 30 machines, and reading the code
- **Test:** `RedundantSenderTest.RarelyUsedStreamSendsNoEmptyDatagrams`

## Symptom

A restarted node sent up to 30,000 packets/s instead of 4,000, for about 100,000 further packets in all.

## Cause

A new WAN link [searches for loss](../packet-loss.md#the-senders-policy-in-release-04) with 2,000 datagrams, and after its first 100 it sends them in bursts
of 15 with each write. That suits the few links between a shard's replicas. But during a fault, late writes and hedges make each node of a large cluster use
hundreds of new links, a few times per second. Each message then costs 17 packets. That this added to the ninefold rise of packets in the
[earlier collapse](../saltmere-scenario-0.4.md) is a guess.

## Fix

Only a link with at least 20 writes per second sends the bursts. The burst of a restarted node's busy links remains.
