# K103: A removed node that began a finalization stops every rolled-back node

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_roll_safety.py::test_removed_node_that_began_finalization_does_not_stop_rolled_back_nodes`

## Symptom

A node crashed as the only one that had begun to finalize, and was removed. The cluster rolled back. When that node
started again, all members exited (MEMBER.4, P4.1).

## Cause

Its handshake listed the features of a format that was not active, and every release exits on an unknown one.

## Fix

A handshake lists only the features of the active format. A node that has begun to finalize refuses older releases
itself. At its start, a node also exits if a member's record has removed it.

## Cost

An old release that reaches a cluster during its finalization is refused, and exits only once the format is active.

## Evidence

Both cases of the test failed without the fix and pass with it.
The reproduction held in 3 of 3 runs.
