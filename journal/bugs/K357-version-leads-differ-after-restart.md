# K357: While a distant region is down, a restarted node uses another version lead

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/write_order/test_version_lead_after_restart.py`

## Symptom

Two regions are adjacent. The third is 220 ms away and goes down, and node 0 restarts. Node 0 acknowledges an `INSERT` and then a `DELETE`.
A second attempt of the insert through node 1, with its original timestamp, restores the row (BRIEF.5, P9.1, P9.2).

## Cause

`TranslationTracker::propose_lead` uses only the time servers that have answered since the node started, and `compute_medians` resolves a tie
by the node's own proposal. Node 0 thus uses a lead of 50 ms, and node 1 keeps 150 ms.

## Fix

A time server that has heard all time servers since its start reports the lead that it uses. A node that has not heard all of them uses and
proposes the median of those reports. Once every reachable server has restarted, none reports one, and all derive the lead from the same replies.
Before format 4, the lowest proposal counts, as before.

Adopting the highest proposal was rejected: two restarted servers would echo a proposal that one slow first reply had raised.

## Cost

One more field in a clock reply, from format 4 on. The lead still changes once, on all nodes within a poll, when the last reporting server restarts.

## Evidence

It showed in 8 of 8 trials, and in 0 of 12 before the restart and after the region's return. With 60 ms between the first two regions, the leads
were 100 and 150 ms, and an insert beat a delete of 40 ms later in 8 of 8 trials.

The test passes with the fix.

## Fix in release 0.6

Release 0.5 ignores an inherited lead, so that fix is deleted. From format 5, the lead is part of an agreed epoch; see [uncalibrated timestamps](../uncalibrated-timestamps.md).
