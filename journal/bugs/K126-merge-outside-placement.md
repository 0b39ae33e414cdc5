# K126: A kept copy outside the placement is not merged

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/simulation/interrupted_merge_test.cc`

## Symptom

If a merge took longer than `handover_timeout`, the assigned node claimed the replica, and the kept copy became conflicting
again (RECOVER.3).

## Cause

The new replica waits only while it hears from the kept copy, which sent it no status.

## Fix

Until its peers have merged it, a copy also sends its status to the assigned node of its region.

## Evidence

`MergeTest.NewReplicaWaitsForSlowMergeOfCopyOutsidePlacement` failed before the fix, and passes with it.
