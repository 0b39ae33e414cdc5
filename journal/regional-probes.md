# Regional probes: reads without the home replica

## Problem

With east's home replica dead, a `LOCAL_QUORUM` read of a busy key took 180 to 209 ms. The minimum is 80, the round trip to europe.
West read at once, but first waited for every entry of the partition that it had logged:

| A write that east sends at t | Time |
| --- | --- |
| West and europe log it, each in its own stream | t + 30, t + 40 |
| East has both receipts, and acknowledges it | t + 80 |
| West applies europe's entry | t + 110 |
| West's own entry commits, by way of europe | t + 170 |

A read that starts at r reaches west at r + 30, so it waited until r + 170. It only needs the writes with t + 80 ≤ r, and west has applied those by r + 30.

## Design

| A remote replica need not wait for | Because |
| --- | --- |
| An entry whose write is applied in another stream | Both have one request id, and so one mutation. |
| A young entry of the reader's region | It lists the coordinator and the request id. The reader asks that node, in its own region, which of its hedged writes had finished when the read started. Otherwise the read is repeated without omissions. |
| An entry of another region's coordinator | As under a lease, P10 does not cover it, unless it is published or over 3 s old. |

Why each is safe:

- An acknowledged write has an entry at one of the two remote replicas. Only its coordinator can acknowledge it, with three exceptions. A repeated attempt joins
  an entry of the home replica's stream, and any region answers a conditional write: such entries always count. A write can rely on what it has read: see the next point.
- A publication used to end once the home replica had applied the floor. It now also needs one peer of the same epoch, which reports that vector with each probe.
  A publication that reaches no peer ends after `kMaxForeignWriteLag`, and the replica that serves the rows must hold all that was committed that long ago.
- The query carries the read's age, so it needs only the drift bound of the leases. A restarted coordinator answers with a range that excludes its earlier ids.
- What counts as young only affects latency. A test raises it to 450 ms.

A coordinator whose floor is lost now sends its age to any replica, so its first read of a shard needs no probe of the whole shard.

| Rejected, without being built | Why |
| --- | --- |
| Omit the versions above the reader's clock | 100 ms, and P10 would depend on the link floor and on that clock not stopping. |
| Ask all neighbors before the read | 100 messages per read in a region of 100 nodes. |
| Record each bypassing write at the witnesses | They have no agreed identity once the lease has ended. |

## Results

The worst of 800 reads of one key that is written every 5 ms, in `RegionalFailoverTest`, in ms of virtual time with 5% jitter:

| Home replica | Before | After |
| --- | --- | --- |
| Dead | 209 | 87 |
| Dead, and the other regions write the key too | | 87 |
| Just paused | 208 | 87 |
| Just crashed, with writes in flight | 209 | 207 |

My first version gained nothing. Europe took the age of west's entry from its own arrival, 60 ms after that of its copy, and so listed writes that had finished.

The last row lasts about 0.1 s. The writes that the home replica held have an entry in its stream, which the peers cannot confirm to each other in under 70 ms.

## Cost

A publication takes a round trip instead of none. A list edit hides that behind its write. A conditional list edit, and a late write that is acknowledged
without being logged, take 60 ms more. `kMaxForeignWriteLag` rose from 2 to 3 s, so that the probes of an idle replica always cover it.

## Checks

Five planted bugs are caught by `RegionalFailoverTest`. 1,600 fresh `cql` seeds with faults and 2,000 `replication` seeds passed, and still missed
[K871](bugs/K871-regional-read-trusts-visible-vector.md), which a `membership` seed found.
