# K1327: `restore --at` has an empty table whose `CREATE` started just after the time

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.TableCreatedJustAfterTheTimeIsAbsent`; `ArchiverTest.TableWithALaggingClockReadingIsAbsentBeforeItsCreation` is expected to fail

## Symptom

An operator noted the time and then ran `CREATE TABLE`. The restore to that time had the table, without rows.

## Cause

Since K1181, the cut is half a version lead after the time. `edit_new_table` dates a generation by the clock reading, without the lead.

## Fix

`WallOffset` stores the half lead, and the restore omits a table that was created within it before the cut, unless the history has a write to it up to the cut.
Without that condition, drift could omit a table with acknowledged writes. Dating the generation with the lead was rejected, because that time also orders writes.

## What remains

The cause above was incomplete. The clock reading is a lower bound, which lags by about a one-way delay. On the reference WAN, a tester (a model) found the table from 28 to 40 ms before its `CREATE`, against 44 to 56 ms without the fix.
Comparing the cut with the descriptor's `creation_micros` would close that, but could omit an acknowledged table unless a `CREATE` waits for its version, as a write does.

## Cost

If the servers' clocks are ahead by more than a `CREATE TABLE` takes, an empty table that was acknowledged just before the time is omitted.
