# K168: Requests of a killed `import end` end a later import

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `tests/regression/imports/test_delayed_import_requests.py::test_requests_of_killed_end_keep_later_import_open`

## Symptom

A node pauses during `import end`, which is killed. `import begin` succeeds through another node. The paused node then
ends the new import in some shards, which resumes their purging (IMPORT.4). A late `begin` could likewise suspend it for
good.

## Cause

The node gave a change of the holds a new version whenever it wrote it.

## Fix

The change gets the time at which the command sent it as its version.

## Cost

A command whose estimate of the cluster time falls 10 s behind fails, and must be repeated.

## Evidence

The test failed in 3 of 3 runs without the fix, and passes with it. A draft with one command instead of six missed the
bug.
