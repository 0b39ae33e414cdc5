# K1161: A published revision is decided again after its votes are lost

- **State:** fixed
- **Found by:** a tester (a model), as a lead from the code
- **Test:** `LaggingProposerDoesNotDecidePublishedRevisionAgain` in `tests/unit/catalog/lost_votes_test.cc`

## Symptom

With the votes lost as in [F16](F16-drop-misses-table-without-votes.md), a lagging replica decided a second value for a published revision. Shown in a unit test only.

## Cause

Only the proposer compared its published record. The acceptors consulted only their own rows.

## Fix

An acceptor reports a published revision as a promise for the next one, unless the vote is for that very record. It also reports the published revision of the parent.

## Cost

One more local read for each prepare and accept of the catalog and the cluster record.
