# K333: A node that waits for its matching parts writes a manifest

- **State:** fixed
- **Found by:** the simulation, `simulate --scenario directory --first-seed 556645025` at commit c0f8dfc
- **Test:** `StartupPlanTest.RestoresManifestOnlyOnceResetIsPermitted` in `tests/simulation/startup_plan_test.cc`

## Symptom

A directory had parts of different ages from another cluster, and no `manifest.json`. No peer was running. The node waited and
asked for the matching parts, but had written a manifest with the other cluster's format (P12). That file stays when the operator
puts the right parts back, and a node spreads the format of its manifest.

## Cause

`StartupPlanner::try_planning` restored a damaged manifest before it decided whether inconsistent parts may be set aside.

## Fix

The decision precedes every write.

## Evidence

The test failed before the fix, and passes with it. The seed's trace is the same up to that start, which now changes no file.
