# K332: A node without its cluster record starts although both peers belong to other clusters

- **State:** fixed
- **Found by:** the simulation, `simulate --scenario directory --first-seed 556655891` at commit c0f8dfc
- **Test:** `StartupPlanTest.RefusesDirectoryWithoutRecordIfBothPeersAreForeign` in `tests/simulation/startup_plan_test.cc`

## Symptom

A node had lost `state/`, and neither running peer belonged to its cluster. It opened its data directory, whereas a node with a
stored record refuses to start and changes no file (P12). No data was lost.

## Cause

`fetch_record` returns `Unavailable` both if no member answers and if the members belong to different clusters.
`StartupPlanner::find_record` then reconstructs the record from the stamps. Only a stored record was passed to `check_not_foreign`.

## Fix

A reconstructed record gets the same check. Waiting until the members agree was rejected: one foreign peer would stop a node
whose other peer confirms it.

## Cost

Such a start waits up to 0.6 s longer for a member that hangs.

## Evidence

The test failed before the fix, and passes with it. The seed's trace is the same up to that start, which is now refused.
