# K1327: `restore --at` has an empty table whose `CREATE` started just after the time

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.TableCreatedJustAfterTheTimeIsAbsent`

## Symptom

An operator noted the time and then ran `CREATE TABLE`. The restore to that time had the table, without rows.

## Cause

Since K1181, the cut is half a version lead after the time. `edit_new_table` dates a generation by the clock reading, without the lead.

## Fix

`WallOffset` stores the half lead, and the restore omits a table that was created within it before the cut, unless the history has a write to it up to the cut.
Without that condition, drift could omit a table with acknowledged writes. Dating the generation with the lead was rejected, because that time also orders writes.

## Cost

If the servers' clocks are ahead by more than a `CREATE TABLE` takes, an empty table that was acknowledged just before the time is omitted.
