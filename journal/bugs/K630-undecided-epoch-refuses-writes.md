# K630: An undecided timestamp epoch refuses writes

- **State:** open
- **Found by:** `test_slow_writes_of_cluster_record_fail_no_request`, while every new cluster changed its version lead
- **Test:** `RequestStartTest.SlowDecisionOfALowerLeadRefusesNoTimestamp`
- **Known issue:** If the cluster record takes seconds to store while the version lead changes, as just after `upgrade finalize`, writes fail without effect until that change is decided.

## Symptom

Each write of the cluster record took 4 s while an epoch was proposed. Of 835 writes, 48 failed.

## Cause

From the code: no node accepts a timestamp that a proposed epoch would change. The epoch starts 4.5 s after its proposal, and deciding it takes
two writes of the record.

## Fix

Not attempted. A new cluster no longer changes its lead on the reference WAN or on one machine. A change that is not urgent could start later.
