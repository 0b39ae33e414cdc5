# K232: Removing or replacing a move's target with a full disk never ends

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/membership/test_full_move_target.py::test_move_target_with_full_disk_is_removed`

## Symptom

A node's disk fills during its `node add`. `node remove` then stays at 4 running moves (MEMBER.2). So did `node replace`, for the
210 s of a trial: none of the node's 24 replicas moved to the healthy spare. This is K102 for a move's target.

## Cause

`redirect_moves` (`cluster/move_planner.cc`) redirects the moves to a leaving node only if that node is down. The full node is
live, but cannot finish them. They also use up its `max_moves_per_node` in `start_moves`, so no move away from it starts.

## Fix

A node that has not been able to store a newer cluster record for 5 s reports that to the coordinator. If it is leaving, its moves
are redirected like those of a dead target, with the remainder of [K101](K101-redirected-move-drops-quorum.md). Moves to a healthy
leaving node still finish, because a redirection can cost a rebuild. Earlier releases ignore the new field.

If replicas had already moved to the node, its removal still took about 42 s, because each step detected the full disk anew. Now:

- The moves from one source share its 10 s of refused writes, and then rebuild at once.
- A target requests no snapshot from a source that refuses writes. That request's timeout had delayed each rebuild.
- It cancels a request that it sent before the source detected its full disk, once the source has refused writes for 10 s. If that source
  accepts writes again before the rebuild ends, the copy from it starts over.
- Redirected moves do not delay those away from the node.
- A node whose disk is stalled does not wait to store its departure.

## Evidence

The test failed in 3 of 3 runs. With the space freed after `node remove`, it passed in 18 s.
It passes with the fix.

The case with replicas on the full node exceeded its 45 s in two runs while the snapshot was still requested. The whole test now takes about 23 s.

That case still failed when the moves started before the source had detected its full disk: in 3 of 24 runs with a random delay before the
fault. The unanswered requests held the target's 8 snapshot transfers for 12 s each, and the finished rebuilds then waited for the periodic
flush. `SingleSnapshotTest.UnansweredPrecopyDoesNotDelayRebuildBesideOverloadedSource` scripts that order, and fails without the cancellation.
With it, 20 of 20 runs passed at the delays that had failed.
