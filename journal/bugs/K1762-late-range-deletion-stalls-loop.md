# K1762: One late `DELETE` of many ranges stalls its event loop

- **State:** fixed
- **Found by:** a tester (a model) of tenant isolation
- **Test:** `WriteConflictTest.ManyRangesAreNotComparedInPairs`, `WriteConflictTest.SeveralDeletedRangesConflictAsTheirUnion`

## Symptom

A late deletion of 40,000 ranges, beside a newer one of as many, took 7.6 s of its loop's CPU time, and another tenant got `Unavailable` (P8.3). Release 0.6 answers in 0.5 s.

## Cause

The fix of K1640 compared each stored range with every deleted one. Each stored row was compared with all of them too, already in release 0.6.

## Fix

`ConflictDetector` joins the deleted ranges once, and finds one by binary search. The deletion then took 0.6 s, and one of 60,000 ranges over as many rows 0.4 s instead of 15 s.

## Cost

None.
