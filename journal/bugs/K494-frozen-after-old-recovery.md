# K494: After a recovery of release 0.5, a copy that lost no schema change stays frozen

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/recovery/test_return_after_old_recovery.py`

## Symptom

On release 0.5, a column is added on all replicas, a recovery loses only rows, and another column is added. After the upgrade the absent node
returns. It meets the manual's conditions for a merge, but `recover` reports "Table app.items has a change that the cluster may lack".
Nothing is lost, but the operator must export the node and copy its rows by hand.

The rows are merged without the first addition, and also if this release runs the recovery.

## Cause

From the code: `ForkCheck::find_lost_revision` looks for the revision of the returning copy's floor. Release 0.5's recovery stores no
`continued_revisions`, and the second addition has replaced the cluster's floor.

## Fix

Each revision of a register adds one update id. So after a single recovery that kept one copy, the ids beyond the later updates count the revisions that it
continued, and `SurvivingCatalog::infer_continued_revisions` supplies that number.

After several recoveries by release 0.5, after one that merged catalogs, or once later updates have displaced the earlier of the 64 ids, nothing stored shows which
revisions were continued. The copy then stays frozen, which loses nothing.
