# K1464: Claims refuse equal collections, and both a write and a list edit

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `UncertainArrivalTest.EqualAssignmentsOfCollectionSucceed`, `UncertainArrivalTest.WriteOrListEditSucceeds`, `DelayedStatementTest.LateAssignmentSucceedsOnlyBelowEqualCollection`

## Symptom

After a pause, 90 of 120 identical `INSERT`s with a set got `WriteTimeout`. On the reference WAN, so did both a write without a timestamp and a list edit with one, in 32 of 441 pairs of statements.

## Cause

`ConflictDetector` compared the elements of two assignments only if their timestamps were equal. The claim and the edit's barrier each reached their own region's acceptor first, which refused the other.

## Fix

The detector compares the elements of every concurrent assignment. Exempting equal ones only among the claims left 31 of 120 refusals, from the search.
A claim waits for the edit's reservation ([K1463](K1463-unstamped-write-undoes-logged-batch.md)), and is repeated once a refused edit has removed its barrier. None of the 441 pairs now fails twice.
[K1465](K1465-claim-without-effect-refuses-writes.md) remains.

## Cost

None. A late assignment with a timestamp now also succeeds below an equal one.
