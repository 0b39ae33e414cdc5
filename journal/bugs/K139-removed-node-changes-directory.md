# K139: A node that was removed while it was down rewrites its data directory when it is started

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/membership/test_node_remove_command.py::test_node_that_was_removed_while_down_changes_no_file`

## Symptom

Node 4 is killed and removed. Started again, it exits with "was removed from cluster", but has by then changed files in
`log/`, `journal/`, `rows/` and `state/`. MEMBER.4 says that it changes nothing.

## Cause

`StartupPlanner::try_planning` (`src/server/startup/startup_plan.cc`) checks membership only in the stored record.
`check_not_foreign` has already fetched the members' newer records, and discards them.

## Fix

`check_not_foreign` fails if a later revision that it has fetched has removed the node. If no member's admin endpoint
answers, the node still opens its directory and learns of the removal afterwards.

## Evidence

The test failed in 2 of 2 runs, as did a draft. With the node running during its removal, it passed in 2 of 2.
It passes with the fix.
