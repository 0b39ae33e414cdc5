# K101: Removing a move's dead target takes the vote from its source

- **State:** partly fixed
- **Found by:** a model tester of replication and membership
- **Test:** `tests/regression/test_move_faults.py`
- **Known issue:** After the dead target of a move is removed from a region with no other node, the source rebuilds those replicas once both peers vote. A peer's failure during that rebuild stops the shard until it returns.

## Symptom

With one peer down, `node remove` of a dead target left four shards without a quorum. When the peer returned with a new disk,
the two waited for each other. That breaks MEMBER.3 and P7.1.

## Cause

The move was redirected to its source, whose complete copy became `outdated` at once, although nobody had claimed the
replica.

## Fix

Such a source keeps voting, like one that has not yet learned of the redirection, until both peers have reported within 1.5 s
that they vote. Only then does it yield and rebuild. A check of liveness in the planner would not suffice, because a peer on
a new disk is live. Taking the new move count without a rebuild was not attempted.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
