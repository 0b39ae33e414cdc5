# K24: After an origin's second crash, strong reads wait for it

- **State:** fixed
- **Found by:** a review of the code; a model tester reproduced it
- **Test:** `AbsentReplicaTest.StrongReadSucceedsAfterSecondCrashOfOrigin` in `tests/simulation/absent_replica_test.cc`

## Symptom

Beside two healthy replicas, `QUORUM` reads of one key and table scans fail until the origin returns. That breaks P1.6.

## Cause

One peer holds an unconfirmed entry, for which every probe waits. The other refuses the offer of it, because the restarted
origin has fenced its stream there. Only the origin's jump discards the entry.

## Fix

The peers cannot tell whether the origin has since committed the entry or jumped over it. Once it has been absent for 5 s, they now
[seal](../stream-seals.md) its stream, which commits the entry and voids the jump. That needs format 5; in format 4 the reads still wait.

## Deterministic test

The cluster test depended on sleeps of 100 to 300 ms. The simulation scripts the same two crashes.
