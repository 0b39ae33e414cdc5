# K137: `node remove` exits with 0 after `node add` has cancelled the removal

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_node_remove_command.py::test_remove_fails_after_its_removal_is_cancelled`

## Symptom

While `node remove 4` waits, `node add 4` ends the removal, as documented. The first command prints "The cluster is
balanced." and exits with 0, although node 4 is active and holds 128 replicas. MEMBER.4 says that its machine may now be
erased. `node replace` shares the code.

## Cause

`wait_until_settled` in `src/cli/node_command.cc` waits only for `is_settled`, and never checks that `removed_ids` have
left the cluster record.

## Fix

Once the cluster has settled, the command reads the members from a record that is at least as new. It exits with 1 unless each removed
node has departed and each added one is active. That costs one status request.

## Evidence

The test failed in 3 of 3 runs. Without `node add`, it passed in 2 of 2.
It passes with the fix.
