# K1805: A paused removal without a timestamp deletes an element that a later request added `USING TIMESTAMP`

- **State:** fixed
- **Found by:** a tester (a model), who tested the fix of [K1760](K1760-repeated-removal-deletes-backdated-element.md)
- **Test:** `UncertainArrivalTest.RemovalSparesBackdatedElementOfLaterRequest`

## Symptom

`l = l - [1]` without a timestamp waits in a paused node. 300 ms later, another node acknowledges an assignment or append of 1 with an earlier explicit timestamp. The removal succeeded and deleted that element, in 8 of 8 trials (P9.1).

## Cause

Such a removal has the version of the end of its arrival interval, and both checks of K1760 compared the element's request with that version.
The first fix of K1760 had used the start of the interval for assignments; its correction for ties lost that.

## Fix

If the arrival is uncertain, both checks use the start of the interval, as the conflict search of other writes does.

## Cost

Such a removal gets `WriteTimeout` without effect if a backdated write within its interval added the element, even an earlier one of its own connection.
