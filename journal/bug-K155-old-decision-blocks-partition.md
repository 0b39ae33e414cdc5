# K155: An old decision blocks the conditional writes of its partition

- **State:** partly fixed
- **Found by:** a model tester, from the code; shown in the simulation
- **Test:** `tests/simulation/serial_failover_test.cc`
- **Known issue:** If a replica fails during a conditional write, returns over 10 s later while another is unreachable, and fails again at once, that partition's conditional writes and `SERIAL` reads fail until it returns.

## Symptom

A replica returned after 40 s with a decision that only it had accepted, and crashed again after a peer had accepted it too. The
other two then applied no conditional write to the partition until it returned.

## Cause

Only the first replica had held its closed timestamp below the decision, so no other could commit it.

## Fix

If only one of two promises has an old decision, the proposer waits for the third, and uses the quorum without that replica. If
the third does not answer, the decision may have been chosen and must be proposed; that case remains.

## Cost

Such a round waits up to 1.5 s for a silent third replica.

## Evidence

`OldDecisionDoesNotBlockThePartition` failed without the fix and passes with it.
`OldDecisionDoesNotBlockThePartitionAfterTwoFailures` expects the remaining failure. Neither was tried on real processes.
