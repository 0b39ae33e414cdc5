# The start of a large cluster

## Problem

On one machine, 300 nodes started in 10 s with 6,400 peer connections, and 600 in 36 s with 20,900.

## Cause

We classified the connections of local clusters by their two ends, shortly after the start and 20 s later. About 13 per node stay: gossip, shards, neighbors
and relays. About ten per node go to the time servers while the relays start, and close when idle. Both are linear. The rest joined arbitrary pairs, and
grew with the duration of the start.

That is gossip. A node names a neighbor that has not started yet as silent, and every node that hears it probes that member itself. So `k` late members cost
`k` times `n` connections, and those delay further members.

A profile of 210 starting nodes was otherwise flat. A tenth of the CPU went to nodes that waited for `init` and asked 13 members for the record,
at first every 10 ms. Nine of those 13 are the same for all nodes. Start notices, which every node passes on for every other, were under 1%. They are quadratic, though.

## Changes

| Change | Effect |
| --- | --- |
| For one second per ten members, a node names as silent only members that it has heard from or about | See the first table |
| A founding member waits at least 4 ms per member between requests for the record | Each of the nine gets at most 250 requests per second, at any size. It adds up to 2.4 s with 600 nodes. Not measured alone |
| After a start notice, a node collects the next ones for 250 ms | They share packets. Not measured alone |

Ignoring all hints after a start was simpler, but would also hide the failure of a member that had started. The cost of the chosen rule is that a member
which stays down through a cold start is known to all nodes 30 s later than before, with 300 nodes. Its neighbors know at once, and time servers do not depend on gossip.

Pairs of nodes that exchange gossip, in `MembershipTest.ContactsOfColdStartGrowLinearly`, where 20 nodes start per second:

| Nodes | Before | After |
| --- | --- | --- |
| 150 | 2,709 | 820 |
| 300 | 12,092 | 1,782 |
| 600 | 45,467 | 4,354 |

`local start --direct --loops 1` on three cores of a shared machine, alternately, with all changes of this page. Connections were counted 3 s after the start.

| Nodes | | Seconds | CPU seconds of the nodes | Connections |
| --- | --- | --- | --- | --- |
| 80 | Before | 6.0, 6.6, 8.5 | 16, 18, 24 | 2,408, 2,399, 2,496 |
| 80 | After | 5.4, 7.5, 5.8 | 13, 20, 15 | 2,388, 2,323, 2,379 |
| 160 | Before | 13.2, 20.0, 14.3 | 36, 55, 40 | 3,982, 4,694, 4,282 |
| 160 | After | 10.6, 13.0, 11.7 | 28, 35, 32 | 3,661, 3,714, 3,711 |

**It did not help 300 nodes on three cores**, which they saturate when idle: 107 s and 10,250 connections before, and 99 s and 11,032 after, in one run each. Probes
then go unanswered by members that have started, and those are still named. Real clusters of 300 and 600 nodes on enough cores were not measured.

## Handshakes of a restarted node

[Serving the newest connections first](saltmere-scenario-0.4.md#handshake-livelock) left a limit. The acceptor ran on the first event loop, began 16 handshakes per
iteration, and needed several iterations for each. Requests through the connections that it had accepted lengthened those iterations, until none
finished within the dialler's 3 s. That also held for the clock's connections, and for those of the other loops.

| Option | Verdict |
| --- | --- |
| A longer timeout after each failure | A partition looks the same, so heals would be slower. |
| A thread for the acceptor | One more thread and loop in each node. |
| **The acceptor runs on the control loop** | Chosen. That loop serves no requests. A batch of 16 handshakes delays a clock reply by their CPU time, against a lease of 2 s. |

The loop that owns a connection now only sends the last hello, which takes it one task. If even that takes 3 s, the peer would close an established
connection as silent too. `PeerNetworkTest.CompletesHandshakesWhileRequestLoopIsBlocked` connects to the control loop and to the second loop while the first is blocked.
The experiment with 450 diallers was not repeated. Handshakes still time out if the whole process gets no CPU, as in the run of 300 nodes above.

With these changes, 300 local nodes started in 3.7 s and kept 5,215 connections, in one run. 600 nodes were not run.
