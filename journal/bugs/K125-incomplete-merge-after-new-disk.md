# K125: An incomplete merge goes unnoticed once a new disk has claimed the lost replica

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/simulation/interrupted_merge_test.cc`

## Symptom

A merge kept three copies, and one was lost before the others had fetched it. After its rebuild, an image of the lost disk
counted as redundant, although it held the only copy of a write (P12.1).

## Cause

Only the holders showed which copies a recovery had kept, and the new disk replaced that holder.

## Fix

A recovery records the fork count of each copy that it merges. An older copy is conflicting until its peers have reached
those counts, and the planner uses them too.

## Cost

One field in `Recovery`, which earlier releases drop.

## Evidence

`MergeTest.ImageIsKeptAfterNewDiskHasReplacedUnmergedCopy` passes, and fails with the new check removed.
