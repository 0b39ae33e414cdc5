# Racks

## Problem

Every choice of a helper node went by id: the time servers were the first three of a region, the relays the next twelve, and a node's
neighbors the next two. Operators number machines rack by rack, so one switch or power feed held all of them. From the code, with 100 nodes per region:

- One rack held all of the region's time servers. With more than 32 nodes it also held every polled successor.
- A rack that was shut down cleanly left its shutdown tokens on itself, and lost them.
- With 11 nodes down, the guard against region outages replaced none.

A shard has one replica per region, so placement needs no racks.

## Where the rack is stated

| Option | Verdict |
| --- | --- |
| In `[[cluster.members]]`, and in a spare's registration | That table may never change, so no existing cluster could get racks. |
| A command that edits the record | A second place to keep right when a machine is moved. |
| Each node sets its own by compare-and-set | Up to 300 proposers on one register after a finalization. |
| **A key of each node, which it reports to the rebalance coordinator** | Chosen. One revision takes all reports of a round. `init` copies the keys too, so that the first drivers see them. |

Release 0.5 would preserve the field. But its selection of time servers prefers a member without the record's shard to one in
another rack, so the two releases would undo each other's changes forever. Racks therefore enter the record only in format 5.

The founding time servers still go by id. A node that has lost its record computes revision 1 from `[cluster]` alone, and two different sets under
epoch 0 would break the order of versions. A new cluster spreads its servers with one ordinary change instead.

## One order for all choices

`spread_over_racks` takes the first member of each rack, then the second of each, and so on. Without racks it changes nothing, so such clusters behave as before.
Time servers, polled successors, relays, the witnesses of a failure and neighbors are all prefixes of that order.

For neighbors, "the next members by id in another rack" would make the first node of each rack the neighbor of the whole previous rack.
On the ring in spread order, each of 100 members in 2, 4 or 10 racks is the neighbor of exactly two (`racks_test.cc`).

Keeping a relay's children in its own rack would orphan nobody when that rack fails. It needs a tree per rack, and an orphan only
falls back to a time server, so it was not built.

## Successors that are alive

Spreading made this worse at first, by reasoning: the best successor of a lost rack's server is another member of that rack, and gossip needs 5 to 30 s to
find all of them down.

| Rule | Why |
| --- | --- |
| A rack with two failed members gets no new server | The polls of 32 candidates cover every rack, so they find the second failure before the first proposal. With one failure as the limit, a single dead machine would leave its rack without a server until its removal. |
| Silent candidates do not count toward the 32 | Without racks, 40 consecutive failures are found within 2.4 s. Before, the 33rd and later ones were tried one by one, at 1.4 s each. |
| A change that only spreads the servers waits 10 s | A new server has polled no candidate, and would at once move a server back into the lost rack. |

Polling all members would cost each server a TLS handshake with a whole region, during a failure.

## Replacing a lost rack

A higher limit than a tenth would also start copies during a partial outage of a region. Instead the tenth now applies outside any one rack.
With two racks that replaces half a region, so the space check had to become exact. It counted only the replicas of the one member that was about
to leave. All members of a rack expire in the same step, and each passed it alone: in the test, 32 bytes would have gone to disks with 20 free (K550). It now counts all leaving members and the running moves.
