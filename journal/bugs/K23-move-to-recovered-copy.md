# K23: A move to the node of a recovered copy never ends

- **State:** fixed
- **Found by:** the simulation (`replication` seeds 125901492 and 126001810)
- **Test:** `RecoveryTest.MoveCompletesToNodeWhoseCopyWasKeptByRecovery` in `tests/simulation/recovery_test.cc`

## Symptom

No convergence within 30 s, although three replicas were active and equal.

## Cause

A recovery had kept a copy on the target of a later move. It went on voting under its old move count.

## Fix

That copy is outdated once both peers vote, and is rebuilt.
[simulation-findings.md](../simulation-findings.md#a-move-to-the-node-of-a-recovered-copy) has the options.
