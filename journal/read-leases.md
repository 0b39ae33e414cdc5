# LOCAL_QUORUM reads are served under a lease from the peer replicas

## Problem

In 0.3 a local read reflected only what its own coordinator had answered. A driver that wrote through one node and read
through its neighbor saw the old value. `tests/fault/test_regional_reads.py` on the 0.3 binary, nine nodes, about 1,000
pairs each, on a loaded machine:

| Fault | Stale reads | Cause |
| --- | --- | --- |
| None | 3 | The nearest peer answered the coordinator before the home replica had applied the commit. |
| Killed or paused node | 2 each | The write was acknowledged on two receipts, and another coordinator read a remote replica without a probe. |
| Cut-off node | 31 | The bypassed home replica kept serving. |
| Node without WAN links | 85 | The same, also for its neighbors. |

The first two need only a rule: wait for the home replica, and probe when it cannot serve. The last two need a lease.

## Options

Only the chosen one was built.

| Option | Result |
| --- | --- |
| Probe for every read | 60 ms instead of 0.3 ms. |
| Every read also asks a neighbor whether the home was bypassed | No wait for writes, but twice the messages per read, and a slow neighbor sets the read p99. |
| Leases from all nodes of the region | 10,000 renewals per region and interval at 300 nodes, and one dead node ends all local reads. |
| Leases of about 50 ms from a majority of a few neighbors | The WAN round trip would hide the wait. But writes would stop when those neighbors fail although two replicas live, and the set of grantors changes with a record that spreads by gossip. |
| Those, with a long peer lease that names the neighbor | Safe and fast, for two protocols and an estimated 140 more packets per node and second. It is the way to remove the lease from the first second of a failure. |
| Leases from the peer replicas | Chosen. A renewal is a probe, and every bypassing write passes both grantors anyway. |

## Why it is safe

A renewal that started at time t covers every write that was durable on two replicas at t, because it is a probe of two
replicas. So a coordinator may acknowledge a durable write in three cases:

1. The home replica has applied it.
2. Both peers have logged it, in one epoch, and the leases that they had granted by then have ended. Their later grants
   include the write.
3. The longest possible lease has passed. This needs nobody's answer.

Grants are not stored. A replica that starts to vote assumes that it has just granted the longest lease. A rebuild waits
that long after the fence, because the previous holder may be alive and unaware.

A region that is cut off from both others cannot serve `LOCAL_QUORUM`. Its replica cannot tell that from a partition in
which a neighbor, perhaps one that joined since, still reaches the WAN and acknowledges writes. `LOCAL_ONE` goes on.

## Cost

| Decision | Reason |
| --- | --- |
| A loop with over 30 writes/s renews every 125 ms; any other with its statuses, at the nearer peer only | In virtual time the worst write through a crash takes 398 ms. At the idle rate it would take about 800 ms. The first version held leases from the boot on, and counted one write in 10 s as busy. That doubled the idle CPU of 99 nodes, from 1.9 to 4.0 cores. |
| A loop holds leases for an hour after a `LOCAL_QUORUM` read, and for 30 s after a write unless it has served 32 other reads | Most drivers default to `LOCAL_ONE`. Their worst write through a crash stays under 89 ms. |
| A coordinator that has waited 50 ms revokes the renewals for 1 s | A home replica that is cut off from its neighbor only would delay every write by a lease. With the revocation they take 80 ms after the first. Revoking at every hedge was rejected: one 4 ms stall would send a second of reads over the WAN. |
| A node that stops first lets its leases end | No write waits during a rolling restart. |

The new fields trail their messages, where 0.3 ignores them, and nothing is stored. So P10 holds as soon as no node runs
0.3, also before `upgrade finalize`.

## Versions ahead of the clock

A version is about 30 ms ahead of the cluster time, and a reader's lower bound 30 ms behind it. A peer receives an entry
30 ms before it may show it (P9). Making reads wait would make every read of a hot key wait, so the peer acknowledges at
once and holds the entry back from the store until it is due. No timer runs for that: reads, later entries and the status
tick apply what is due. An entry that is more than 200 ms ahead is applied, and only the reads of its partition wait.

The first version waited for any version, however distant. A fuzzed one overflowed the delay, and the timer spun.

## Lease durations without witnesses

[failure-latency.md](failure-latency.md) adds the neighbors' leases, in format 3.

| Situation | Lease on the reference WAN, and so the longest extra wait of a write when the node fails |
| --- | --- |
| The loop accepts over 30 writes/s | 355 to 415 ms |
| It accepts fewer | 730 to 790 ms |
| It has had no `LOCAL_QUORUM` read for an hour, and either 32 other reads or no write for 30 s | None; the next such read probes |
| The node stops after SIGTERM | None; it outlasts its leases |
| A peer has just restarted, or does not answer | 1 s is assumed |

A coordinator that bypasses the home replica asks the peers to grant it nothing for 1 s, so only the first writes wait.
