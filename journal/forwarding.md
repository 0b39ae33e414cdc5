# Forwarding in large regions, and the start of 300 local nodes

**No release has the hedge budget of this entry.** Release 0.6 has [another one](overload-recovery.md#the-retry-budget).

All figures are from a machine that was busy with other work.

## Hedges

A client without token-aware routing makes every node forward to all others of its region. 300 local nodes on 22 shared cores served 10,000
token-aware requests/s, and collapsed at that rate through random nodes: 55% failed, and in the next run 98%, with 49,600 sockets open.

A coordinator hedges a write after 24 ms without a receipt, or 1.25 WAN round trips without a commit. On a busy machine that is true of most
writes. Each hedge makes two more origins, and usually opens two connections, because the coordinator shares no shard with them.

| Option | Result |
| --- | --- |
| A longer delay | It already grew with the region, from 4 to 24 ms. Any fixed delay is passed under load. |
| Hedge only over open connections | Not tried: a failed home would then cost nearly all its requests a timeout. |
| A budget of the requests of two homes, in regions of more than 12 | Chosen. A request that is 800 ms old is still hedged. |

75 nodes on 8 cores at 7,500 mixed requests/s, which is the rate per node of 30,000 on 300, and saturates those cores. One run each, and no request failed:

| | Token-aware | Random nodes | With the budget |
| --- | --- | --- | --- |
| Hedged write attempts of one node, with about 800 writes | | 392 | 70 |
| Sockets | | 9,018 | 6,784 |
| East's write p50 and p99, in ms | 79 to 96, 204 to 428 | 187, 811 | 159, 555 |
| Requests per CPU second of the nodes | 1,430 | 1,340 | 1,403 |

Below saturation, at 2,500 requests/s on 99 nodes, forwarding cost 1.17 times the CPU time (532 against 620 requests per CPU second). Most of
either is wake-ups and system calls for single messages; the emulator adds 30%.

## Start time

A new cluster of 300 nodes took 3.6 s instead of 0.3's 1.8 s, against a limit of 60 s. The cause is founding: every process must answer
before `init`, and only then do the nodes create their directories. Reopening a cluster hardly differs.

| 150 nodes on 8 cores, seconds | New cluster | Existing cluster |
| --- | --- | --- |
| 0.3 | 2.6, 3.2, 2.9 | 2.6, 2.6, 2.5 |
| 0.4 | 5.7, 4.5, 3.8 | 4.0, 2.9, 2.8 |
| 0.4, polling for the record every 105 ms instead of from 10 ms up | 4.3, 4.1, 4.3 | 3.0, 2.8, 2.9 |

The polling was not the cause, so that change was not kept.
