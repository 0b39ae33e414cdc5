# K1680: A healthy cluster refuses `ALTER TABLE ... WITH`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `FinalizedSchemaRaceTest.PauseDoesNotReorderOptionChanges`, `OptionSeriesTest.OneClientPausesForWrites`

## Symptom

With one statement every 0.35 s through three nodes, 5 of 240 failed with "was delayed and could undo a later change". Release 0.6 refuses none.

## Cause

The fix of [K631](K631-series-of-changes-fails-write.md) paused statements before their decision. All resumed at one instant, so one that had started over 200 ms later could be decided first.

## Fix

Only a column addition, which commutes with the other alterations, waits before its decision. Any other alteration is decided at once, and its response waits instead. All 240 statements succeed.

Two options were rejected without a trial. Resuming in start order still lets a statement that arrives just after the pause win. A tolerance that includes the pause would let a statement undo a later, acknowledged one.

## Cost

A delayed response paused only its own client ([K1681](K1681-concurrent-option-changes-never-pause.md)).
