# K232: Removing or replacing a move's target with a full disk never ends

- **State:** partly fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_full_move_target.py::test_move_target_with_full_disk_is_removed`
- **Known issue:** If a node's disk fills while replicas move to it, its removal can still be unfinished after all moves have ended. Free space on it.

## Symptom

A node's disk fills during its `node add`. `node remove` then stays at 4 running moves (MEMBER.2). So did `node replace`, for the
210 s of a trial: none of the node's 24 replicas moved to the healthy spare. This is K102 for a move's target.

## Cause

`redirect_moves` (`cluster/move_planner.cc`) redirects the moves to a leaving node only if that node is down. The full node is
live, but cannot finish them. They also use up its `max_moves_per_node` in `start_moves`, so no move away from it starts.

## Fix

A node that has not been able to store a newer cluster record for 10 s reports that to the coordinator. If it is leaving, its moves
are redirected like those of a dead target, with the remainder of [K101](bug-K101-redirected-move-drops-quorum.md). Moves to a healthy
leaving node still finish, because a redirection can cost a rebuild. Earlier releases ignore the new field.

## Evidence

The test failed in 3 of 3 runs. With the space freed after `node remove`, it passed in 18 s.
It passes with the fix.

In one later run, two replicas had already moved to the full node. After 45 s no move remained, but the node was still leaving. The timeouts of
this fix and of K102 add up to about 40 s, but a hang is not excluded. The test reports only that case as an expected failure.
Six runs with that order and a longer limit all ended, after about 42 s each.
