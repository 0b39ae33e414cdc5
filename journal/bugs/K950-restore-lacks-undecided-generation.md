# K950: A restore lacks a generation that was decided during the last round

- **State:** fixed
- **Found by:** the audit under faults
- **Test:** `ArchiverTest.EndsBeforeAWriteToAGenerationThatItDoesNotKnow`

## Symptom

A round of the archiver starts while a `TRUNCATE` is undecided. A logged batch with a version between the statement's start and the round's goes to the next generation.
Until the next round, a restore to a time after the batch has only its other part, in 6 of 8 trials.

## Cause

A round took the schemas that it read after its start S to describe every write up to S. But a `TRUNCATE` is dated by its start, and a `CREATE` by its
proposal, so either can add a generation below S afterwards.

## Fix

A round ends the restorable interval before the first write that it has fetched for a store without a known descriptor. The next round reads the schemas
after the closure of that write, and so finds the generation or its notice.

Recording the round's second schemas instead would still miss a generation that begins and ends between the two reads.

## Cost

The archive lags by one more round after such a race.
