# K1304: A delayed attempt of a write that overlapped `ALTER TABLE` gets the new default TTL

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.WriteDuringAlterationKeepsItsFirstDefaultTtl`, `WriteConflictTest.LowerAttemptWithAnotherTtlConflicts`; `DelayedStatementTest.AttemptOfIsolatedNodeKeepsAcknowledgedDefaultTtl` is an expected failure

## Symptom

The schedule of F7, with calls that start just after the `ALTER TABLE`: rows that had been read without a TTL expired (TTL.1, P9.2), as in release 0.6.

## Cause

The descriptor records the time of the edit, but replicas accept the previous default until their floors rise. Two late attempts tie, and the second can have the higher version.

## Fix

A late write conflicts with a stored cell that has its clock reading and value but another expiry, even if that version is lower.
The fix of [K1122](K1122-attempts-with-equal-timestamps-alternate.md) does so only across connections. To refuse late writes until the time of the floor was not built:
the descriptor is agreed before that time is known.

## Cost

Such an attempt gets `WriteTimeout` without effect, and so does a late write that changes only the TTL that a call with the same timestamp gave.

## Remainder

An attempt that a fault keeps uncommitted during the other's check can replace the acknowledged default later.
A timely attempt that waits in its node is [K1642](K1642-waiting-attempt-gets-new-default-ttl.md).

| Option | Result |
| --- | --- |
| Rank the new default above the previous one | Not built. The only free bits are those of repetitions, which would put the attempt above the tied write that follows it on its connection. |
| Date the change in a second revision, once all floors have risen | Not built. It is exact, but needs a further round of `ALTER TABLE` and a new format. |
| Refuse every late attempt until the floors must have risen | Not built. A timely attempt that a fault keeps uncommitted has passed every check by then, and the writes of a slow client would fail after each change. |
