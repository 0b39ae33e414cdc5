# K145: A snapshot misses a part of a range tombstone

- **State:** fixed
- **Found by:** reading the code
- **Test:** `tests/unit/storage/fragment_recovery_test.cc`

## Symptom

A copy of a partition's range tombstones in several chunks lacked a part of one, so the receiver would show older writes
to those rows (BRIEF.5).

## Cause

Range fragments are ordered by their ends, and the cursor named the next one. If a newer range delete divided that
fragment between two chunks, its first part got a key before the cursor.

## Fix

The cursor directly follows the last fragment that was sent. Every part of a later fragment ends after it.

## Cost

None. Release 0.4 reads such a cursor correctly. The fix applies when the source runs this release.

## Evidence

`DividedRangeTombstoneStaysAfterTheCursor` failed without the fix, and passes with it. It was not run on real processes.
