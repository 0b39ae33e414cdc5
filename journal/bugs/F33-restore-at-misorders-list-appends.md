# F33: After `restore --at` into a cluster whose time is behind, appends are misordered

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.BlocksHaveTheTimeOfTheRestore`, `ShardViewTest.BlockIsNotOlderThanItsCells`

## Symptom

An element that was appended after the restore preceded the restored ones.

## Cause

List keys are cluster times of the source. Nodes refuse a block from their future, but the blocks of archives and exports had the time 0.

## Fix

A block has at least the version of each of its cells, and the time of the restore or the export's closed timestamp. The command compares the latest one with the target's time
before any change, and waits or refuses; before, it created the tables first.
