# K1584: `status` counts the handover to a cut-off target as a vote

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `ClusterStatusTest.HandoverIsHealthyUntilItTimesOutButPermitsNoStop`

## Symptom

A shard with two voting replicas counted as healthy for up to 15 s.

## Cause

A handover counted whenever the target's admin endpoint answered.

## Fix

It does not count if the target is isolated.

## Cost

None.
