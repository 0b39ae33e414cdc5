# K1143: A statement that is refused before it is sent has the write type UNLOGGED_BATCH

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `DelayedStatementTest.RefusedListEditHasWriteTypeSimple`

## Symptom

The `WriteTimeout` of an overtaken list edit named a batch. Drivers' retry policies decide by that type.

## Cause

The partitions were counted only when the mutations were sent.

## Fix

They are counted when the mutations are built.

## Cost

None.
