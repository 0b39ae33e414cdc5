# K1501: A late write is acknowledged without logging, although its successor has read the list

- **State:** fixed
- **Found by:** a tester (a model), with a fuzzer
- **Test:** `DelayedStatementTest.LateDeletionIsNotSupersededByUpdateByIndex`

## Symptom

The list is `[1, 2]`. A client whose clock is 0.5 s behind deletes it, and 200 ms later a batch has `l[1] = 7` and `l = [8]`. Both succeeded and left `[7, 8]`, the result of neither order, in 20 of 20 rows (ORDER.4).

## Cause

A superseded write counts as having taken effect just before its successor. It is not logged, so it does not meet the barrier of a successor that has read the list.

## Fix

A write that has updated an element by index supersedes nothing. The element's key shows that. The late write is then logged, and the barrier refuses it.
If a third write has replaced that element before the search, the late one is still acknowledged, and the stored rows are those of a serial order.

## Cost

A successor that stores a map key or set element of 21 bytes or more that looks like such a key supersedes nothing either.
