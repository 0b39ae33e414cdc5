# K1320: A `DROP KEYSPACE` during a round hides expired history

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.DropDuringARoundDoesNotHideExpiredHistory`

## Symptom

The retention was lowered, the archiver was down for longer than the new value, and the keyspace was dropped during its next round. `restore --at` exited with 0 and had 1 of 20 rows. The fix of F32 caused this.

## Cause

A round whose second schema read lacks the keyspace checks no change of the retention, but advances `fetched_micros`. The next round checked the changes only from there.

## Fix

Changes are checked from the series' `end_micros`, which advances only in a round that has checked them. Checking the first schema read instead would have missed a change between that read and the drop.
