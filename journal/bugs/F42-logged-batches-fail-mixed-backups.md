# F42: Logged batches through an upgraded node make every backup of a mixed cluster fail

- **State:** obsolete, because release 0.7 does not run beside 0.5
- **Found by:** a tester (a model)
- **Test:** none

## Symptom

While a node of release 0.6 coordinated logged batches beside nodes of 0.5, `backup` failed with "malformed intent", in 3 of 3 runs.

## Cause

Release 0.6 wrote the row `r` into the intent store in format 4 too. The snapshots of 0.5 could not decode it.

## Outcome

No code was changed. Releases 0.6 and 0.7 both know that row. The upgrade from 0.5 to 0.6 keeps the fault.
