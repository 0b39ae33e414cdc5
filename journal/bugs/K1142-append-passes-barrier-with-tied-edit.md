# K1142: A delayed append with the timestamp of a removal undoes a later removal

- **State:** fixed
- **Found by:** a tester (a model), by reading
- **Test:** `DelayedStatementTest.AppendWithTimestampOfRemovalDoesNotUndoLaterRemoval`

## Symptom

`l = l + [2]` and `l = l - [1]` have one timestamp and one coordinator. The append is delayed until `l = l - [2]` is acknowledged, and stores the 2 (ORDER.4).

## Cause

An origin recognized a list edit by a barrier with the write's microsecond and writer. It took the append for the first removal, which commutes with the second.

## Fix

The request's number in the logical counter must be equal too.

## Cost

None.
