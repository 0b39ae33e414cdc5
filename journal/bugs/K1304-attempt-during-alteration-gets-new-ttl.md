# K1304: A delayed attempt of a write that overlapped `ALTER TABLE` gets the new default TTL

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.WriteDuringAlterationKeepsItsFirstDefaultTtl`, `WriteConflictTest.LowerAttemptWithAnotherTtlConflicts`

## Symptom

The schedule of F7, with calls that start just after the `ALTER TABLE`: rows that had been read without a TTL expired (TTL.1, P9.2), as in release 0.6.

## Cause

The descriptor records the time of the edit, but replicas accept the previous default until their floors rise. Two late attempts tie, and the second can have the higher version.

## Fix

A late write conflicts with a stored cell that has its clock reading and value but another expiry, even if that version is lower.
The fix of [K1122](K1122-attempts-with-equal-timestamps-alternate.md) does so only across connections. To refuse late writes until the time of the floor was not built:
the descriptor is agreed before that time is known.

## Cost

Such an attempt gets `WriteTimeout` without effect, and so does a late write that changes only the TTL that a call with the same timestamp gave. Two attempts that are uncommitted at once do not see each other, and either default can then win.
