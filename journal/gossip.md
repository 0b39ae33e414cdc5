# Gossip: hints that each node checks itself

## Problem

Drivers need to know which nodes are up, and every node needs the newest cluster record, at a cost per node that does not
grow from 30 to 300 nodes, on a WAN that loses packets. No quorum depends on liveness, so it may be slow but should not flap.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Exchange a table of heartbeats with a random peer | One message per round, but its size is O(nodes): about 1.2 KB at 300. Random peers also end up opening all 45,000 connections. |
| SWIM, with incarnations and refutation | Constant cost, but after a partition heals, each side spreads "the others are down" to nodes that can reach them, and drivers see false DOWN events until the refutations arrive. |
| **Fixed neighbors, and hints** | Chosen. A message lists whom the sender finds silent. A receiver that disagrees probes that node itself, so there is nothing to refute. A failure costs each node five probes. |

Probes are counted rather than timed, so a node that was paused does not declare the others down. Releases are not
gossiped: `status` and `upgrade finalize` ask each node directly, because a remembered release says nothing about the
binary that a down node will return with.

## Results

From the simulation in `tests/unit/cluster/membership_test.cc`, with 2% loss. These are the limits that the tests assert,
not measured maxima.

| Case | Limit |
| --- | --- |
| False failures in 120 s, 300 nodes | 0 |
| Bytes per node, 300 nodes against 30 | under 1.5 times |
| All of 300 nodes know of a failure / of the return | 30 s / 15 s |
| A new record is durable on all of 300 nodes | 5 s |

The weak case is a contiguous third of the ring failing at once: its interior is found by walking successors, and the test
allows 90 s. Drivers notice through their own connections long before.

## The heal of a partition

"A receiver that disagrees probes that node itself" has a cost that the first tests did not count. When a region returns,
each side's hints name the whole other side, so in the simulation a node of 300 heard from 283 new peers within one second.
Each is a TLS handshake, at the moment when catch-up needs the core. A round now probes at most 12 disputed members that it
holds for down and 6 that it holds for live, chosen at random. The worst second has 28 new peers, and all views are exact
after 9 s instead of 3 s. Accepting "it is up" second-hand would be faster, but needs incarnation numbers.

## The protocol as built

Each second, a node sends a `GossipMessage` to the members 1, 8 and 47 positions after it in the ring of members, to its
first live successor, and to each member whose state is in doubt. The receiver replies with `is_reply` set, and adds
`record` if the sender's `record_revision` is lower than its own. A node persists a record before it uses it.

A member is down after five unanswered probes, and live after any gossip message. A receiver whose view differs from
`silent_node_ids` probes those members itself. A `start_notice` is passed on once to each neighbor.
