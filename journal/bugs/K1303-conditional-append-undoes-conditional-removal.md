# K1303: A delayed conditional append undoes a later conditional removal

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.ConditionalWriteDoesNotUndoLaterConditionalRemoval`

## Symptom

The schedule of F8, with `IF EXISTS` on the removal too: the value returned in 8 of 8 lists (CAS.5), as in release 0.6.

## Cause

Only the barriers of plain removals recorded their values.

## Fix

A ballot's barrier records the removals of its operations, each at its start version. At the ballot, a slow removal would refuse an append that started after it.

## Cost

The barrier precedes the evaluation, so a removal that is not applied also refuses such a delayed write. No new format; as for F8, the nodes must run release 0.7.
