# K1229: A paused `DROP` undoes the creation that cancelled its block

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K6
- **Test:** `SchemaRaceTest.DropWhoseBlockWasCancelledDoesNotUndoALaterCreation`

## Symptom

A `CREATE IF NOT EXISTS` that started 0.6 s after a drop waited for it, cancelled its block and succeeded. The drop then resumed, and removed the object (P3.9).

## Cause

A drop kept the tolerance of 1.5 s once it had ever had a block.

## Fix

A drop that needs a new block is checked with the ordinary 200 ms again.

## Cost

None.
