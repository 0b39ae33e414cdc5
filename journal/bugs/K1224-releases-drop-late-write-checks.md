# K1224: The releases drop each other's late write checks and surveys

- **State:** fixed
- **Found by:** reading, and by a tester (a model)
- **Test:** `tests/regression/upgrade/test_late_writes_beside_old_release.py`

## Symptom

In a mixed cluster each late write took 1 s longer, and `upgrade roll` stopped. No release had this bug.

## Cause

The code after release 0.6 inserted a field into a message without tags, and gave a field number another type.

## Fix

Both are new messages of format 6; [reverted-features.md](../reverted-features.md#what-release-06-could-not-read) lists all such changes.

## Cost

None.
