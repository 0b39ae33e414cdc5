# Lease witnesses

## Problem

When a home replica's node failed, the region's writes waited for its [read lease](read-leases.md): 0.4 s under load, against a target of 88 ms.
A lease from the peers cannot be much shorter, because its renewal crosses the WAN.

## Design

1. A loop asks two nodes of its region for a **grant** of 50 ms. A witness names the holder's grants by a random token, and counts their revocations.
2. A renewal at the peers names both witnesses with their tokens, or none while one does not answer.
3. A peer adds those names to its write replies, with the remaining time of its leases that name anything else.
4. Once its write is durable, a coordinator whose home replica has failed, or is 20 ms late, revokes at both witnesses. It waits for the grants that they report.
5. A read needs a grant that was valid at its arrival. A grant counts only if all valid leases started after the holder learned its token and count.

A grant that precedes the revocation has expired by the acknowledgement. A later one has a higher count, so it counts only with a lease that started after
the write was durable, and that lease covers the write. A witness that has restarted knows no token and does not answer, so the write waits for the whole lease.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| What does a revocation change? | A count | The token. The peers' earlier leases would then name other witnesses, and the next write would wait for them. |
| How does a holder that is bypassed continuously stop delaying writes? | A witness grants only a request that has its current count | Refusing for 50 ms after a revocation, which needs another timeout |
| One witness has changed its state | It is not asked until the older leases have ended | Discarding the leases, which would send 60 ms of reads over the WAN at each restart of a neighbor |
| Both are slow | The reads wait while leases without witnesses replace the old ones, and none are named for 10 s | Probing at once, which adds load to an overloaded region |
| Whom does a read ask? | The first witness 15 ms before the grant ends, and the second at 8 ms | Both, for twice the messages |
| Regions of two nodes | No witnesses | One, whose stalls would be those of every local read |

The hedge delay's average now expires a second after its last sample (`RecentLatency`). [failure-latency.md](failure-latency.md#a-stale-hedge-delay) has the reason.

## Results

The worst of 400 writes in `RegionalFailoverTest`, in ms of virtual time with 5% jitter. The worst read did not change.

| Fault of the home replica | Before | Witnesses | And the expiring hedge delay |
| --- | --- | --- | --- |
| Crash | 439 | 105 | 105 |
| Pause of an idle loop, after jitter | 750 | 746 | 86 |
| Runs 1 ms in 100 | 160 | 104 | 104 |
| WAN links cut, through the home's node | 324 | 323 | 323 |
| Crash together with a witness | | | 440 |

The 105 ms are those of the oldest write that the home replica held: its last grant outlasts the crash by up to 50 ms.
When both witnesses crash, the worst read takes 120 ms, and the later ones stay in the region.

On real processes, `bench/faults.py --rate 1200 --cores-per-node 1 --fault-seconds 4` ran nine nodes on three cores of a machine with a load average of 76 to 129.
These are east's p99 in ms, of three alternating runs of `742ef93` and of a build with both changes. No request failed or was stale.

| Requests | Before | After | Target |
| --- | --- | --- | --- |
| Writes in the first second of a kill | 345, 344, 348 | 102, 109, 126 | 88 |
| Later writes | 89, 102, 93 | 87, 101, 86 | 88 |
| Reads while the node is dead | 192, 178, 184 | 189, 188, 173 | 88 |
| Writes without a fault | 93, 70, 82 | 103, 71, 69 | 63 |
| Reads without a fault | 5, 6, 7 | 10, 5, 4 | 2 |

That machine was too noisy to show the cost of the grants, which is two messages per 35 ms and reading loop. In an earlier series, the first second of a pause
took 422, 355 and 342 ms before, and 221 and 188 after. The first second of a kill still misses its target, presumably by the writes that the dead coordinator held and that
the driver sends again.

Three planted bugs are caught: a revocation that reports no remaining time, a holder that ignores a new count, and a read without a grant.
