# K228: `upgrade roll` combines releases that cannot run together

- **State:** fixed
- **Found by:** a reading of the code
- **Test:** `tests/regression/upgrade/test_rollback_target_check.py::test_roll_refuses_a_third_release`, `tests/upgrade/test_old_formats.py`

## Symptom

The roll restarts a node on 0.5 beside 0.2, or beside both 0.3 and 0.4, which `docs/upgrade.md` excludes. No loss was shown.

## Cause

`check_release_can_run` compared only the target release with the active format.

## Fix

Before each batch, the roll refuses a release that adds an unsupported combination. It cannot know the release of a node that is down.

## Evidence

All three cases failed before the fix, and pass with it.
