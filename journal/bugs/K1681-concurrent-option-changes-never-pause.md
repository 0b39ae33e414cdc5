# K1681: Option changes of several clients leave writes no pause

- **State:** open
- **Found by:** a review of the fix of K1680
- **Test:** `OptionSeriesTest.SeveralClientsPauseForWrites`

## Symptom

While four clients repeat `ALTER TABLE ... WITH` on one table, its revisions never pause for 1 s. A write from another region can then time out as in [K631](K631-series-of-changes-fails-write.md). The timeout itself was measured only for column additions. Index changes take the same path.

## Cause

These statements do not commute, so only the response of every twelfth waits ([K1680](K1680-paused-alterations-are-reordered.md)), and the other clients continue.

## Fix

Pausing them before the decision caused K1680. A fix needs a queue in start order at the proposer, or a floor that spares the writes that a change does not affect.

## Cost

None yet.
