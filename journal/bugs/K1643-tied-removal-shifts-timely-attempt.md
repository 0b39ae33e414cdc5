# K1643: One update by index overwrites two elements beside a removal with its timestamp

- **State:** fixed
- **Found by:** the `cql` simulation, with `lists,list_edits,retries,equal_timestamps,pipelining`
- **Test:** `DelayedStatementTest.PausedAttemptOfUpdateByIndexSparesElementAfterRemovalWithItsTimestamp`, `UpdateByIndexFollowsRemovalOfItsConnectionWithItsTimestamp`

## Symptom

`SET l[1] = 9` and `DELETE l[0]` were pipelined with one timestamp. A speculative attempt of the update was timely, but read after the deletion, and `[1, 2, 3]` became `[9, 9]` (ORDER.4).

## Cause

The check of a timely edit skips the writes within the version lead above it. A higher removal refuses the edit through its reservation instead, but one with the same timestamp does not.

## Fix

The check counts the writes of other connections with the edit's timestamp, as that of a late edit does.

## Cost

Such an edit gets `WriteTimeout` without effect, also beside another client's removal or assignment of the same millisecond, if their timestamps have no microseconds.
