# K1460: A delayed write loses to an earlier one without a timestamp at an origin that lacks its claim

- **State:** fixed
- **Found by:** a developer (a model), while fixing K1307
- **Test:** `UncertainArrivalTest.WriteDoesNotUndoStampedOneAtOriginThatLacksItsClaim`, `UncertainArrivalTest.ConditionalWriteDoesNotUndoLaterStampedOne`, `ClaimTableTest.EvictedClaimRefusesOnlyLowerWritesOfItsRow`

## Symptom

A write without a timestamp waits in one paused node. A later write with a timestamp, or with an exact arrival, waits in a second one that the first cannot reach.
Both are acknowledged, and the earlier one wins (P9.1). Release 0.6 has this too. With the link intact, the later write was refused or won in 56 of 56 rows on real nodes,
but nothing makes a resumed node read the claim before its clients' sockets.

## Cause

The later write is timely by its arrival, so only its origin judges it. A [claim](../arrival-claims.md) needs two acceptors, and the origin is the third.
The same holds for an origin that has restarted or has evicted the claim, and for a delayed conditional write whose ballot follows the claim of another conditional write.

That last case needs one pause and no delay of the client. A tester lost 30 of 30 conditional `DELETE`s that queued behind another row's write, where release 0.6 mostly timed out.

## Fix

A claim is [a barrier](../arrival-claims.md#the-claim-is-a-barrier): each origin logs it or is sealed. A restarted origin refuses the lower writes, and one that has evicted a claim those of its row. No test restarts the origin.

The barrier of a ballot carries the starts of its operations. One without a claim marks the claims of its cells at its start, and a marked claim's write is not applied.
The first version refused the operation without the claim instead. That failed the clients that send timestamps: 2 removals succeeded where a test of K1461 requires 11.

## Cost

[That of the barrier](../arrival-claims.md#the-claim-is-a-barrier). The marks compare footprints, so an operation that only tests the cells, or is refuted, also fails the claimed write.
