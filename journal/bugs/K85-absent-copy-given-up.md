# K85: An absent copy is given up without confirmation

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_returning_copy.py`

## Symptom

The node exited as removed, or discarded its disk, with the only copy of acknowledged rows (RECOVER.3).

## Cause

The rebalancer knew nothing of recoveries. Release 0.3 takes a vacant holder for a replaced disk.

## Fix

Nodes report to the rebalancer the down members that their replicas wait for, or that a recovery with loss has fenced, and it
does not replace those. If the removal began earlier, `recover` says so before the confirmation.

A replica sends no status to a fenced copy on release 0.3, which then neither votes nor discards its disk.

## Cost

The shards of such a node keep two replicas until it returns or the operator removes it. A rebalancer or peer of an earlier
release does not protect it ([K309](K309-old-rebalancer-replaces-fenced-node.md)).

## Evidence

The tests failed before the fix, and pass with it.
The reproduction on 0.3 held in 3 of 3 runs. The other one waits for the replacement as part of its set-up, which now times
out.
