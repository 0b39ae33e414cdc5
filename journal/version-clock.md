# Version clock: bounds on a majority of time servers

## Problem

A write that starts after another was acknowledged must win (P6), with wrong wall clocks, and without adding to a write's
one WAN round trip (60 ms from east and west, 80 ms from europe). The starting design said "monotonic clock plus an offset
estimated from peers, and wait out the uncertainty", but not relative to what the uncertainty is measured.

## Options

The first four were rejected on paper; the figures are arithmetic on the reference WAN.

| Option | Why not |
| --- | --- |
| Every node advances to the highest clock that it hears of | The wait is the one-way delay to the farthest node: 70 ms from west, against a round trip of 60 ms. It also follows any outlier. |
| Midpoint offsets, with an assumed limit on path asymmetry | Queueing is entirely asymmetric. A first sample that includes a connection set-up, or a saturated loop, breaks the assumption silently. |
| Bounds against the three replicas of each shard | Sound, but every entry node must poll all 300 nodes. |
| Majority bounds with unlimited holdover | A restarted server must then resume inside bounds that others still hold, so it can only narrow its interval by slewing: about 150 s for 30 ms at 200 ppm, during which west waits 140 ms. |
| **Majority bounds with two-second leases** | Chosen. |

The version is an upper bound on a majority of up to nine time servers, and the acknowledgement waits for a lower bound on
a majority. The surprise was that no asymmetry assumption is needed: the full width of the interval is the *minimum* round
trip to the nearest other region, and the write itself takes a *typical* round trip plus two syncs. Safety does not need
the servers to agree either. Disagreement only widens the interval, and on the WAN not at all while it is below the
one-way delay.

Leases make restarts simple: a server is silent for one lease, then resumes above its ceiling. Forward steps are announced
one lease ahead, so a laggard catches up without going silent. A new cluster skips the silence when all servers report
empty disks; `local start` took 0.29 s.

The price: writes anywhere need a majority of the time servers, where the starting design needed only the shard's replicas.
With nine servers that takes five particular failures, or a region and two more.

A ceiling far ahead (say 60 s) would save syncs, but every cold start would jump the clock ahead of the wall by that much,
and expire TTLs early. It is 2.5 s ahead and renewed about twice a second, and a starting server waits for it instead of
jumping to it.

## Results

`docs/clock.md` has the real-process table: no acknowledgement delayed without WAN delay, saturated or not; 0.03% on the
reference WAN and 0.14% on the lossy one. `assign_version` takes 56 ns of CPU time in a tight loop on a loaded machine.

The simulation is less kind, because its syncs take only 0.2 ms. With up to 5 ms of jitter per message, the delay is 0 at
p90 and 1.6 to 2.1 ms at p99; it falls on the writes that were faster than the best recent sample. With 20 µs of jitter, p99
is 12 µs.

5,000 seeds of random faults gave no violation, before and after the relay tree below. The checker fails when the wait, the
ceiling or the replicas' clocks are removed.

## Wrong guess: polling is cheap enough

At first every node polled all nine servers. With 300 idle local nodes each server answered 1,500 polls per second and used
7% of a core, against a median of 0.6%. Relaying bounds down a tree for all nodes would add each hop's round trip and
scheduling spikes to the uncertainty, where nothing hides them. So only idle nodes use the tree, and a node polls directly
for ten seconds after it assigns a version. That
brought the idle servers to 1.2-1.3% of a core and the median to 0.3% (20 s of `/proc/PID/stat`, 300 local nodes). Under
load on all 300 nodes, the servers still carried the 1,500 polls per second.

## Relays for writing nodes

On 300 one-core machines those polls saturated the time servers, which then lost their own synchronization.

| Option | Assessment |
| --- | --- |
| Poll only five servers, or less often | A constant factor. The load still grows with the cluster. |
| Every node asks one local time server for its bounds | One hop, but 165 polls per second on each server at 300 nodes, and still linear. It is now the fallback. |
| Track the offset to the parent's hardware clock over many seconds, and map its bounds with the best sample | Removes the queueing from each hop, but a short stop of either clock would then go unnoticed for as long as that sample is kept. Not built. |
| **The tree for all nodes, above 18 members** | Chosen. Relayed bounds were already valid, so the proof of P6 is unchanged. |

The fear that nothing hides the extra hops was mostly wrong. On 30 one-core machines at 7,000 writes/s the median node's
uncertainty was 66 ms, against 62 to 64 ms on the time servers and a write p50 of 75 ms. It is right at saturation: a sample then waits for up
to four loop iterations, and the uncertainty was 100 to 200 ms, against 70 to 100 ms on the servers and a p50 of 165 to 210 ms. A thread of
its own for the clock would remove that; it needs its own transport and was not built. Small clusters keep polling directly.

Three details mattered:

- The old fallback, all nine servers for ten seconds, turned one slow relay into 72 TLS handshakes. A node now tries one local
  server first, and counts polls instead of time, so its own stall causes no failover.
- "The newer sample is right" is wrong for a relay. A node's own clock stop makes its bounds too low, never too high, so a
  lower disjoint sample comes from a suspended relay, and is ignored.
- An idle time server's cost was wake-ups, about 100 µs each, not work. Halving the roots' fan-out left it at 1.2 to 1.6% of a
  core. Making the nine servers poll at the same instants, so that one wake-up handles several messages, gave 0.83 to 0.95%
  (one run each, 300 local nodes on a loaded machine).

The change shifted the random runs, and the planted missing joint epoch was no longer found in 200 seeds. It had been found by luck: 2 of
600 seeds expose it. A scripted case now finds it with every seed. It needed staggered starts, because simulated nodes that
boot together also poll together, and so all switched sets within 100 µs.

## Readings across a restart

A node's *reading* (for TTL and closed timestamps, not for versions) could go back across its restart, on seeds 1193 and 2437
of 3,000, by about 2 s: the node had kept counting in isolation while the others restarted from their ceilings under wall
clocks that were behind.

| Option | Result |
| --- | --- |
| Stop the reading when the bounds expire | Simple, but an isolated node would return expired rows for the whole outage. Not built. |
| A ceiling on every node at all times | 300 nodes would sync twice a second while idle, and a full disk would stop reads. Not built. |
| Store a limit only while no lease covers the reading | Chosen. It costs nothing in normal operation. A node that cannot store it for a second counts on, so the fault remains only if that node's disk is full as well. |

The random test asserts monotonic readings across restarts again, and 3,000 seeds pass. The seeds now produce other runs, so
`ClockTest.NodeThatMissedColdStartRepeatsNoReadingAfterRestart` scripts the case; it fails without the stored limit.

## Changing the time servers

Replacing one server at a time, as Raft does, is not enough here. Two majorities share a server, but bounds are leases, and a
node with an old record would renew them from the old set forever. So servers attach their set to every reply, and the joint
epoch waits out one lease. A first design went straight to the joint epoch; on paper, it stopped all writes for the two
seconds that new servers need to start whenever they are a majority of the new set, hence the preparing epoch. Switching
sets without the joint epoch is a planted bug that `ClockTest.CheckerDetectsMissingJointEpoch` catches.

## Short stops of the hardware clock

Let a node's bounds be `a` ahead of the cluster time and `b` behind it, so the uncertainty is `U = a + b`, and let its clock
stop for `s`. A write that a client has seen acknowledged is at least `b` behind, by the triangle inequality, so the next write
can lose only if `s > U`. A new sample from the time servers exposes exactly those stops. The replica's reading in the
acknowledgement exposes only `s > U + r`, where `r` is its way back. The simulation confirmed the gap: 12 of 45 cases were
misordered, with stops of 65 to 85 ms in the east and west and 85 to 105 ms in europe. (The docs had blamed the write's
duration, which does not matter.)

No test on the acknowledgement alone can close it: a stop of `s` looks like a way out that is `s` slower and a way back that is
`s` faster.

| Option | Verdict |
| --- | --- |
| Add `r` to every version | 30 ms on every write. |
| Poll every 30 ms, so that a sample arrives during each write | Seven times the time servers' load. |
| `CLOCK_BOOTTIME` | It counts a guest's own suspension, which is long enough to be seen anyway, but not a frozen clock source. |
| Answer `WriteTimeout` when the reading trails by less than `U` | It would fail writes when congestion clears. |
| Delay such a write until all samples are newer than it, then apply the exact test | Chosen. A false suspicion costs a second, and none occurs in `RoundTripHidesAcknowledgementDelay`. |

The first threshold, two thirds of `U`, missed a case in which the regions' time servers differed by tens of milliseconds,
which the WAN hides. Nine tenths leaves none of the 45.

## Not done

- The clock does not advance past versions that reads return. A read can return an unacknowledged write whose version is up
  to one uncertainty ahead, and a write that follows at once can lose to it. The two writes overlap in time, so P6 holds.

libfaketime was the first choice for the real-process test, but a node never answered under it (the cause was not
investigated), so `tests/fault/wall_offset` offsets the one clock that matters.

## Delayed acknowledgements in release 0.3

Three nodes with two loops each, on one shared 32-core machine with a load average of 80 to 145; `loadgen -workload
update -records 20000` for 8 seconds. The delayed writes were counted with temporary instrumentation. The uncertainty is
that of `tidemark status`, at the end of the run.

| Network | Load | Uncertainty (east, west, europe) | Acknowledgements delayed | Longest delay |
| --- | --- | --- | --- | --- |
| No delay | 2,000/s | 0.2, 0.3, 0.5 ms | 0 of 15,993 | |
| No delay | saturated | 0.4, 0.5, 0.9 ms | 0 of 392,639 | |
| `--wan reference` | 5,000/s | 60.8, 60.5, 80.6 ms | 13 of 40,468 | under 1 ms |
| `--wan lossy` | 5,000/s | 63.2, 62.0, 81.4 ms | 56 of 40,501 | under 3 ms |

## Relays in release 0.4

The members of a region form a tree whose roots are its time servers. A root has four children and any other node eight, so
two levels hold 108 nodes per region. A node polls its parent, which answers with its own bounds and their remaining lease.
These are as valid as direct ones, and each level adds one round trip inside the region to the uncertainty.

| Situation | Whom a node polls |
| --- | --- |
| More than 18 members | Its parent only, so no node's load depends on the cluster's size |
| The parent missed a poll | Also one time server of its region, for relayed bounds |
| A time server lacks a majority, as without WAN links | Also its neighbors, for relayed bounds |
| No relay has supplied bounds for three polls, or the time servers are changing | Also all time servers, at every third poll |
| At most 18 members, and the node assigned a version in the last ten seconds | Also all time servers |

The clock has its own thread and connections, so requests do not delay it. A node ignores relayed bounds that lie wholly below its own, because they come from a relay whose hardware clock had stopped.

## Assumptions of release 0.4

| Assumption | If it does not hold |
| --- | --- |
| Hardware clocks run within 100 ppm of the true rate. | Versions can be misordered by the excess drift over two seconds. |
| A hardware clock does not stop. It does on some hypervisors while the virtual machine is suspended; a paused process is harmless. | The node detects a stop that could misorder a write, within the limits below. |

Nothing is assumed about network delays, or about how a round trip divides between its two directions.

### A stopped hardware clock

After a stop, a node's versions are too low until its next poll. Replicas return their clocks with each acknowledgement, and
the node compares them with the version.

| Stop, on the reference WAN from the east | Evidence | Answer |
| --- | --- | --- |
| Shorter than the uncertainty, 60 ms | None is needed: the version still exceeds those of the writes that the client knows to be acknowledged. | Success |
| 60 to 90 ms | The replica's clock trails the version by less than usual. A faster network looks the same. | It waits up to a second, for bounds from new samples only. Those decide. |
| Longer | The replica's clock is past the version. | `WriteTimeout`, and the node resynchronizes. |

A write can still lose to an earlier one if the stop exceeds the uncertainty by less than the following, and the write starts
within that excess of the earlier acknowledgement: the network's jitter or a tenth of the uncertainty, or the time for which
the replica's answer was queued. With an uncertainty below 5 ms the second row does not apply, and the excess is at most one
message delay.

## What a reply proves

A `ClockMessage` holds a request or a reply, which echoes the request. Let the request be sent at `t0`, the reply arrive at
`t1`, and `t` be any time from `t1` to `t0 + lease_micros`, all by the requester's hardware clock. Then:

```
time_micros + (t - t1) * 0.9995  <=  server's clock  <  time_micros + step_micros + 1 + (t - t0) * 1.0005
```

A reply with a zero lease bounds nothing; starting servers use it to agree on a time. If the request has `is_relayed`, any
node answers, and the inequality bounds the cluster time. A node that is no time server answers other requests without `wall_micros`.
If the request has an earlier `epoch` than the receiver knows, the reply includes `time_servers`, which the requester
adopts before it uses the reply. See [the version clock](../docs/clock.md).

The writer id of a [version](../docs/formats/records.md) is `node_id << 42 | loop_index << 32 | boot_id`.

## Relays and the reading limit

Above 18 members, a node polls only its parent in a tree whose roots are its region's time servers, so no node's load
depends on the cluster's size (`clock/relay_selector.h`). Each level adds one round trip inside the region to the
uncertainty. The clock has its own thread and connections, so requests do not delay it.

A node that reaches no majority keeps counting for its reads, and stores a **reading limit** two seconds ahead. It never
reads a time twice, even across a restart: if it has counted past the cluster time, its reads wait until that has caught
up. Only a node whose disk is full counts on without storing the limit.
