# F49: `inspect` passes a directory that `serve` refuses

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `StartupPlanTest.OfflineCheckRefusesRemovedNode`, `StartupPlanTest.OfflineCheckRefusesOldFormatWithoutRecord`, `tests/regression/membership/test_refused_member_changes.py`

## Symptom

`inspect` exited with 0 for a directory of a cluster in a format that is too old, and for that of a removed node.

## Cause

It had its own, shorter list of checks.

## Fix

It runs the node's start-up planner, without its repairs and with every call to another member failing.

## Cost

A directory that missed the finalization of format 5 is reported as refused, although its node starts beside a running member. The message says so.
