# K229: With its default limits, a roll to 0.5 stops under write load

- **State:** fixed
- **Found by:** the measurement of [what the fixes cost](../release-0.5-costs.md)
- **Test:** None: release 0.6 adds no latency to its predecessor, so the allowance and its test are deleted

## Symptom

The documented `upgrade roll` from 0.4 stops after its first node because the p99 latency rose.

## Cause

The fix of [K1](K1-short-delay-undoes-delete.md) more than doubles the write latency, and a doubling stops the roll.

## Fix

A roll from an earlier release to 0.5 adds 200 ms to the baseline's p99. The cost is that this one upgrade, with the default factor,
overlooks an unintended rise of up to about 400 ms. The test is a unit test, because a cluster test would be a timed one.

## Evidence

On real processes under load, a roll from 0.4 with the default factor stopped before the fix, and completed with it (one run each).
