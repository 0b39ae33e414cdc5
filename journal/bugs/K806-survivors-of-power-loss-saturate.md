# K806: The surviving replicas of nodes that lose power saturate

- **State:** fixed
- **Found by:** the scenario on 300 machines
- **Test:** `LargeRegionTest.SlowSurvivorGetsFewRepeatedRequests`, `RedundantSenderTest.DeferredDatagramsBeginWithALossOrAHighRate`

## Symptom

While ten of east's nodes were down, 1,400 of 60,000 writes/s failed, in all regions and for the whole 30 s. The busiest machines of west and europe sent 13,000 to
29,000 packets/s, against a median of 3,500. On two cores, such machines stayed saturated for over 80 s after the restart.

## Cause

[Measured](../where-time-goes.md#the-power-loss) in a later run. Some 180 event loops bypass a failed node, each over a new connection to the same two survivors.

- A new stream repeated its first 2,000 writes as datagrams, which the receiver answers, to find packet loss.
- Once a survivor was slow, each coordinator sent its writes again after 100 to 175 ms, and its probes after about 300 ms. The retry budget is per loop, exempts writes
  whose home replica is down, and does not cover reads.

The saturated node was no time server.

## Fix

| Change | Gain by itself, in the simulation |
| --- | --- |
| With 16 or more neighbors, a loop repeats a request to the same replica only after 0.9 s | For 100 writes and reads at a slow survivor: 200 hedges instead of 364, and 100 read messages instead of 168 |
| With over 32 streams, a new one sends datagrams only after a TCP loss or above 125 writes/s | No datagram for 1,000 writes at 40 per second |

With both, K830 and the budget for drivers' retries, the busiest survivor on 300 machines sent 5,000 packets/s instead of 22,800, and 455 writes failed instead of 12,044.
That is one run each, on different machines. The cost: in a large region, a request whose message was lost with its connection waits 0.9 s, or for the driver's speculation.

| Other option | Verdict |
| --- | --- |
| A datagram budget per loop | It fails as the retry budget did: no sender exhausts it. |
| A placement in which consecutive ids share no survivor | It helps only racks of consecutive ids, and no cluster that exists. Not built. |
| One deputy per shard forwards the region's requests | Few connections, but a further hop and failure case. Not built. |
