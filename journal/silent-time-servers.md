# Writes while a region's time servers are silent

**Two waits of up to 0.7 s are removed. The target of 140 ms for the median is missed in europe**, where a write takes 162 ms until the servers are replaced.

## Problem

With [three of 90 nodes paused](silent-node.md#other-results), all of east's time servers, the median write took 144 to 177 ms in west and 186 to 215 in europe, and over 300 ms for one second.

## Trace

`SilentTimeServersTest` reproduces it in virtual time. These figures are from its 30 nodes, with 100 writes per region and half second, each of a new key, and speculation after 200 ms.

| Seconds after the pause | Uncertainty in east / west / europe, ms | Late writes in west | Its writes that waited for a version | Its median, and maximum, ms |
| --- | --- | --- | --- | --- |
| 0 to 0.5 | 61 / 61 / 82 | 0 | 0 | 64, 152 |
| 1 to 1.5 | 82 / 141 / 142 | 100 | 66, up to 504 ms | 326, 789 |
| 2 to 4.5 | 82 / 141 / 142 | 100 | 0 | 126, 295 |
| From 5 | 61 / 61 / 81 | 0 | 0 | 64, 150 |

1. **The bounds widen.** Five of the six remaining servers include two of the farthest region, so the uncertainty of west and europe is their round trip of 140 ms.
2. **Every write there is late.** The upper bound less the credit is 71 - 40 ms ahead of the cluster time, and a version only 30. The check costs a round trip: 126 ms in west and 167 in europe,
   and 290 if the shard's replica in east is paused.
3. **Those of 290 ms cause speculative attempts, which waited for better samples** and blocked their connections ([K1490](bugs/K1490-speculative-attempt-blocks-connection.md)).
4. **The replacement widened some nodes' bounds further**, to 224 or 272 ms ([K1492](bugs/K1492-handshake-widens-relayed-bounds.md)). Only real processes showed that, because simulated connections have no handshake.

## Options

Real processes: 30 nodes on five cores, 1,800 requests/s on 20,000 records, three attempts, and nodes 0, 3 and 6 paused. The load average was 40 to 90. Each cell has the worst second of each run, in ms.

| Option | Median in west | p99 in west | p99 in europe | Verdict |
| --- | --- | --- | --- | --- |
| Before | 272, 282, 126 | 754, 717, 752 | 731, 733, 690 | |
| A threshold for old requests that grows with the usual width (K1490) | 122, 122 | 674, 526 | 483, 384 | Chosen. In the simulation, the slowest write fell from 814 to 297 ms. |
| Also keep narrower relayed bounds (K1492) | 123, 124 | 385, 382 | 382, 383 | Chosen |

The other seconds have a p99 of about 285 ms before and after. The 382 ms of the first two seconds were not traced. East's median was 70 ms in all runs, and its p99 is that of [a silent node](silent-node.md).
Three clusters at once overloaded the five cores before the fault, and gave no result. The 90 nodes were not run again.

| Not built | Why not |
| --- | --- |
| No separate threshold for old requests | The same on the reference WAN, but it also removes the wait of a cluster without a WAN, where a wider bound always means a delayed sample. |
| Keep the samples from before the fault | They hold for the lease of 2 s, and not for as long as the drift allows: a server may step or restart after that. A paused server cannot be told from one that has. |
| Use those samples for their whole lease | It gains at most 1 s of 4, and the published bounds would then expire at any delay of the clock's thread. |
| Relay through east's other nodes | Their 80 ms and the 60 ms to them are 140 ms too. |
| A link floor for each pair of regions | A floor of 45 ms between west and europe would keep their writes timely, at about 100 ms. It assumes more about the network, and needs three agreed values. |

## What stands in the way

With one floor of 20 ms and a majority that spans west and europe, no write there can be shown to be timely. Only the replacement ends that, 4.5 to 5 s after the pause.
