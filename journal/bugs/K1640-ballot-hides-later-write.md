# K1640: A conditional write undoes a later plain write that another conditional write has overwritten

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterWriteThatBallotHides`, `WriteConflictTest.ReportsPlainWritesThatConditionalWriteOverwrites`, `simulate --scenario cql --with conditions,equal_deletions`

## Symptom

`DELETE ... IF` and `INSERT ... IF NOT EXISTS` waited for their rounds. A plain `DELETE` started 0.4 s later and was acknowledged. Both were then applied, and the row returned (CAS.5, P9.1).
Without a fault, 20 of 1,200 plain writes were undone like this under contention from three regions. Release 0.6 has it too.

## Cause

The first conditional write equals the plain one, so it may overwrite it. The check of the second then finds only a ballot, and dates that by the start of the first.

## Fix

A decision records the highest version of the plain writes that it overwrites as one of its starts ([the rule](../overwritten-versions.md)).

## Cost

That start is kept per partition. So a conditional write that started over 50 ms before it gets `WriteTimeout` without effect beside any conflicting ballot of that period, even in other cells.
No new format. A proposer of release 0.6 obeys the record, but does not raise it.
