# K232: Removing or replacing a move's target with a full disk never ends

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_full_move_target.py::test_move_target_with_full_disk_is_removed`
- **Known issue:** If a node's disk fills while replicas move to it, `node remove` and `node replace` of that node never end. Free space on it.

## Symptom

A node's disk fills during its `node add`. `node remove` then stays at 4 running moves (MEMBER.2). So did `node replace`, for the
210 s of a trial: none of the node's 24 replicas moved to the healthy spare. This is K102 for a move's target.

## Cause

`redirect_moves` (`cluster/move_planner.cc`) redirects the moves to a leaving node only if that node is down. The full node is
live, but cannot finish them. They also use up its `max_moves_per_node` in `start_moves`, so no move away from it starts.

## Evidence

The test failed in 3 of 3 runs. With the space freed after `node remove`, it passed in 18 s.
