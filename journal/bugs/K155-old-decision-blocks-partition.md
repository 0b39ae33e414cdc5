# K155: An old decision blocks the conditional writes of its partition

- **State:** fixed
- **Found by:** a model tester, from the code; shown in the simulation
- **Test:** `tests/simulation/serial_failover_test.cc`

## Symptom

A replica returned after 40 s with a decision that only it had accepted, and crashed again after a peer had accepted it too. The
other two then applied no conditional write to the partition until it returned.

## Cause

Only the first replica had held its closed timestamp below the decision, so no other could commit it.

## Fix

As for K41, no origin closes past a decision that any replica holds, so any two replicas can commit it. Beside an origin of release 0.4,
an earlier measure narrows the gap: if only one of two promises has an old decision, the proposer waits for the third.

## Cost

Such a round waits up to 1.5 s for a silent third replica.

## Evidence

`OldDecisionDoesNotBlockThePartition` failed without the fix and passes with it.
`OldDecisionDoesNotBlockThePartitionAfterTwoFailures` does so too. Neither was tried on real processes.
