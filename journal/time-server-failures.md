# Failed time servers and wrong wall clocks

Release 0.3 had three faults of the clock. Time servers that died stayed in the set, so the fifth failure stopped all
writes. Polls shared the first event loop with requests, so an overload of all nodes expired every lease. And a cold start
took the median wall clock of the first majority: with one region a year ahead and first to boot, that is three of five.

## The time at a cold start

A long outage and wall clocks that are all ahead by as much are the same execution. The errors differ, though: a cluster
time that is behind delays expiry and can be corrected, and one that is ahead deletes rows for good.

| Option | One region ahead | Two | All | Cost |
| --- | --- | --- | --- | --- |
| Median of the servers (0.3) | Loss, if it boots first | Loss | Loss | |
| Median of the regions | Right | Loss | Loss | |
| Always resume from the ceilings | Right | Right | Right | Every outage is missing from TTLs and `WRITETIME` for good |
| Always ask the operator | Right | Right | Right | No unattended restart after a power failure |
| **Earliest region that is not behind the ceilings, with a bound** | Right | Right | Waits, above a day | A long outage with a missing region, or one above a day, needs `recover` |

A region behind the ceilings is provably wrong and is ignored. The bound is 10 minutes while a region is missing, since the
two that answer may be the wrong ones, and a day otherwise. So wrong clocks can still move the time ahead by that much.

## Who replaces a server

The rebalancer made these changes, from gossip, which needs 5 to 7 s to find a node down. With 4.5 s for the three epochs
that misses 10 s, and its coordinator, the lowest id, is usually one of the failed servers. Time servers already poll each
other five times a second, so they now decide, after 15 polls without a lease. That also covers a server whose disk
cannot store its ceiling.

Failures in the membership simulation on the way (3 of the first 600 seeds):

- Two servers cancelled each other's proposal forever, 230 epochs in 160 s. One still excluded the candidate, and
  cancelled before it could grant a lease. A first fix, resetting the count on the next poll, left one seed, in which the
  cancellation and the next proposal fell between two polls. Every new epoch now resets the candidates' counts.
- A new server started 2 s ahead, because a restarting peer's ceiling was its floor and it jumped to within 0.5 s of that.
  It then slews back at 180 ppm, which takes three hours, and any majority that included it assigned versions that
  replicas refused. 0.3 has this too, but replaced servers rarely. Beside running peers, a server now waits for its floor.

Founding placement puts the cluster record's shard on nodes that can be time servers, so two failures could take the
quorum that a replacement needs. The selection now avoids those holders.

On 30 machines with the reference WAN, six servers of one region failed 11 s apart under 6,000 writes/s through gocql, and no
request failed. When four were paused at once, three were replaced after 8.7 s and the fourth after 15 s: it was found one poll
later than the others, and the preparation went on with it. A preparation now starts again in that case.

### A wider margin

The audit then saw 10.7 and 12.7 s for four paused servers on an overloaded machine. The logs of 30 local nodes on the
reference WAN (load average 30 to 50 on 32 cores) showed that even a good run left little margin:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Failure to preparing epoch | 3.4 s | 2.0 s | A silent server fails after 1.4 s. One that answers without a lease, as after a restart, keeps its 3 s |
| To the joint epoch | 1.6 s | 1.1 s | Servers poll and propose every 50 ms during a change, instead of every 200 |
| To the final epoch | 3.5 s | 2.8 s | The same, and the proposer sends each record to the servers instead of leaving it to gossip |
| To the last node | 0.3 s | 0.2 s | |

A restart with more than 1 s of downtime already cost a server its role, since it grants no lease for 2 s more. So the shorter
timeout adds replacements only for pauses of 1.4 to 3 s. It is shorter than a lease, though, so a server that is itself cut off
would have declared all others failed. It now monitors only while a majority's leases have a second left. The 2 s in which old
leases expire cannot be shortened without shortening the lease.

`make bench-time-servers`, under 1,000 requests/s on the same machine, in seconds until every node has the final epoch:

| Fault | Before | After |
| --- | --- | --- |
| Four paused | 8.4, 8.8, 8.2 | 5.5, 5.8, 5.3 |
| Four killed | | 5.5, 6.3, 5.4 |
| Six paused in turn, three clusters | | 4.9 to 5.5 |

## A thread for the clock

A separate UDP protocol would have needed its own authentication and a new format. The control connections already existed, so
they moved to a loop of their own, which is compatible with 0.3. Gossip passes through that loop too; with a second
connection from the first loop, the peer could pick that one for its clock replies.

## The protocol of a change

A time server that fails or [leaves](../docs/operations.md), is replaced by
another member of its region. Where a region has enough members, the holder of the cluster record's shard is no time
server, because each of the three **epochs** of a change is a change of that record.

| Epoch | Bounds need a majority of | It ends when |
| --- | --- | --- |
| Preparing | the old servers | The new servers have taken their time from the old ones, and serve it. |
| Joint | the old and the new servers | A majority of the old ones has stored this epoch, their earlier replies have expired, and then the new servers' clocks have passed the upper bound of that moment. |
| Final | the new servers | |

A server sends its set of time servers to every node that knows an earlier one. So no node obtains bounds from the old
servers alone after the joint epoch, however old its record is, and the new servers have passed every version that was
acknowledged under such bounds.
