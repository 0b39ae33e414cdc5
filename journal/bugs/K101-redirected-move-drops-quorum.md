# K101: Removing a move's dead target takes the vote from its source

- **State:** fixed
- **Found by:** a model tester of replication and membership
- **Test:** `tests/regression/membership/test_move_faults.py`

## Symptom

With one peer down, `node remove` of a dead target left four shards without a quorum. When the peer returned with a new disk,
the two waited for each other. That breaks MEMBER.3 and P7.1.

## Cause

The move was redirected to its source, whose complete copy became `outdated` at once, although nobody had claimed the
replica.

## Fix

Such a source keeps voting. Once both peers report that they know the new move and have stored no other claim
(`Status.unclaimed_move_count`), no earlier target has joined or still can. The source then takes the new move count under its
present generation, so it neither rebuilds nor stops voting.

A check of liveness in the planner would not suffice, because a peer on a new disk is live. Rebuilding once both peers vote, the
first fix, stopped the shard if a peer failed meanwhile.

## Cost

One optional field in a status. Earlier releases do not send it, so beside one the source still rebuilds once both peers vote.

## Evidence

`test_removal_of_dead_target_keeps_vote_of_source` and `test_peer_failure_after_removal_of_dead_target_keeps_quorum` failed without
their fixes, and pass with them.
