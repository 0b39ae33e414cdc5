# F68: The retry of a write that assigns a collection conflicts with its own first attempt

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.RepeatedAssignmentOfCollectionSucceeds`, `OtherAssignmentWithEqualTimestampIsRefused`

## Symptom

After a kill, retries of large inserts and logged batches with a set got `WriteTimeout`, although nothing had overtaken them (REPEAT.1).

## Cause

The first attempt has the higher counter. Its elements counted as overriding the retry's collection tombstone, and its tombstone the retry's elements.

## Fix

An assignment of the same microsecond is no conflict if it has stored exactly the mutation's elements. Ignoring just the stored cells that the mutation
contains would have acknowledged `s = {1, 2}` below another call's `s = {1}`.

## Cost

None.
