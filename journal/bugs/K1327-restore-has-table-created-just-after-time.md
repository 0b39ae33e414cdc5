# K1327: `restore --at` has an empty table whose `CREATE` started just after the time

- **State:** open
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.TableCreatedJustAfterTheTimeIsAbsent`

## Symptom

An operator noted the time and then ran `CREATE TABLE`. The restore to that time had the table, without rows.

## Cause

Since K1181, the cut is half a version lead after the time. `edit_new_table` dates a generation by the clock reading, without the lead.

## Proposed fix

Store the lead in `WallOffset`, and omit a table that was created within half a lead before the cut, unless the history has a write to it up to the cut.
Without that condition, drift could omit a table with acknowledged writes, which is worse than an additional empty table. No fix was attempted.
