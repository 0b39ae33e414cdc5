# K1603: Writing a table's index definitions ends the enforcement of its schema changes

- **State:** fixed
- **Found by:** the `cql` simulation (`--with faults`, seed 2393 of `23c1ca9f`)
- **Test:** `RowStoreTest.KeepsFloorBesideIndexDefinitions`

## Symptom

A node that had missed the notice of an `ALTER TABLE ADD` answered `SELECT *` without the new column 37 s after that statement had returned, and 40 s after the last fault (P11).
Writes pass the same check. No release has this bug.

## Cause

Since `8df09f46`, a replica forgets the floor of a dropped table when its row is deleted. It took every record of that row without a floor for the tombstone.
A table's index definitions are another cell of the row, and are written by a mutation of their own. So each such write erased the table's floor from memory, until the next floor or restart.

## Fix

Only a record with a row tombstone removes the floor. The seed passes with that change alone.
