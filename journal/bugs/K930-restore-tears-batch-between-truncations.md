# K930: A restore tears a logged batch between two truncations

- **State:** fixed
- **Found by:** reading the code
- **Test:** `RacingBatchTest.IsRestoredWholeBetweenTwoTruncations`

## Symptom

A logged batch over two tables races a `TRUNCATE` of one, and is ordered after it. Its coordinator fails, and either table is truncated before the
batch is recovered. A restore to a time between the batch and that second statement has only the other table's part.

## Cause

The part names the generation that the first truncation has ended. Its recovery can move it only to the current generation, because the descriptor forgets the
others. If every store is fenced, the recovery moved nothing.

## Fix

A part that is finished late and has no current generation to move to enters the history as a movable part. The restore, which knows every
generation, applies it to the one that spans its version. With a history, a batch whose stores are all fenced is moved too, unless it follows the end of each.

| Rejected | Reason |
| --- | --- |
| Move every mutation that follows the end of its generation | A stale plain write can be logged and never take effect, or be repeated with another version |
| Record the time of the fence with the part | The fence has a constant version, and the archive already has the removal times |

## Cost

A second history row for each part of a recovered or stale batch over several tables. The archiver of release 0.6 would take it for a removal notice, so it needs
format 6 (`ArchiverTest.Format5HasNoMovablePart`).
