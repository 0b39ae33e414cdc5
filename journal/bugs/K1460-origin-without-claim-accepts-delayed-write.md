# K1460: A delayed write loses to an earlier one without a timestamp at an origin that lacks its claim

- **State:** open
- **Found by:** a developer (a model), while fixing K1307
- **Test:** `UncertainArrivalTest.WriteDoesNotUndoStampedOneAtOriginThatLacksItsClaim`

## Symptom

A write without a timestamp waits in one paused node. A later write with a timestamp, or with an exact arrival, waits in a second one that the first cannot reach.
Both are acknowledged, and the earlier one wins (P9.1). Release 0.6 has this too. With the link intact, the later write was refused or won in 56 of 56 rows on real nodes,
but nothing makes a resumed node read the claim before its clients' sockets.

## Cause

The later write is timely by its arrival, so only its origin judges it. A [claim](../arrival-claims.md) needs two acceptors, and the origin is the third.
The same holds for an origin that has restarted or has evicted the claim, and for a delayed conditional write whose ballot follows the claim of another conditional write.

## Fix

Attempted: the claim goes to all three replicas, and each origin that has it refuses the write. That fixed the cases without a further fault, and this test still fails.
Since [K1463](K1463-unstamped-write-undoes-logged-batch.md), a later write that reserves its cells meets the claim at a quorum. Waiting in a socket causes no reservation.
Two complete fixes were not built:

- Await the third replica, and seal it if it is silent, as a barrier does. A replica in a backlog would be sealed, and refuse the writes of all clients for about a second.
- Let every write that has waited in a socket ask two acceptors. Writes with timestamps would cost six more messages in each backlog. To do so only after a stall of the loop may be affordable.

## Cost

None yet.
