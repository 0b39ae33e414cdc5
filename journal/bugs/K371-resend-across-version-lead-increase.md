# K371: When a distant region returns, a resent insert undoes a delete

- **State:** fixed
- **Found by:** a model tester of recent fixes
- **Test:** `tests/regression/write_order/test_version_lead_after_restart.py::test_resent_insert_loses_to_delete_when_distant_region_returns`

## Symptom

Two regions are adjacent. The third is 220 ms away, and is down while the other nodes start. Node 0 acknowledges an insert and its delete.
The third region returns. A second attempt of the insert, with its original timestamp, restores the row (BRIEF.5, P9.1, P9.2).

## Cause

No server reports a settled lead ([K357](K357-version-leads-differ-after-restart.md)), so all use 50 ms. The first reply of the distant server raises it to 150 ms.
`clock/version_clock.cc` adds the present lead to a timestamp from before that change, so the second attempt's version is 100 ms higher.
`docs/write-order.md` lists such a change only for finalization.

## Evidence

With deletes 70 ms after their inserts, it showed in 4 of 82 trials around the return, and in 3 of 82 before the fix of K357.
It showed in 0 of 359 during other restarts, including a return while one server had kept its lead, and in 0 of 88 in format 3.
The test failed in 10 of 10 runs.

## Fix in release 0.6

From format 5, the lead is part of an agreed epoch, and a new one applies only to later timestamps. See [uncalibrated timestamps](../uncalibrated-timestamps.md).
