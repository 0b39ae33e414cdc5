# K303: A lost finalization returns, and stops the nodes that were rolled back

- **State:** fixed
- **Found by:** a model reviewer of the fix of K220
- **Test:** `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_with_lost_finalization_meets_no_rolled_back_node`

## Symptom

A recovery lost the finalization of format 4, and a node was rolled back to release 0.4. It exited when the absent node returned,
which ended the recovered quorums (RECOVER.2).

## Cause

The returning node spreads its format through handshakes and the cluster record, without the checks of `upgrade finalize`.

## Fix

A node whose format exceeds that of a recovered record waits to start while a running member does not support it, and names that member.
As with `--down-node`, a member that it cannot reach is not checked.

## Evidence

The test failed before the fix, and passes with it.

## Since release 0.6

A recovery that may lose writes first makes every running node [require format 5](../forked-catalogs.md), so release 0.5 refuses their
directories and connections. The check at the start remains for the recoveries of release 0.5.
