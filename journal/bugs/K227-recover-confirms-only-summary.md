# K227: `recover` confirms only its summary, not which copies it deletes

- **State:** fixed
- **Found by:** a reading of the code
- **Test:** `tests/unit/cli/shard_report_test.cc`

## Symptom

Two plans that delete different copies can have the same summary, so the command could run a plan that was not confirmed.

## Fix

The confirmation covers the action on each copy.

## Evidence

Only a unit test shows it; it was not reproduced on real processes.
