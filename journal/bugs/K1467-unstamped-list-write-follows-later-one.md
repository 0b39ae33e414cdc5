# K1467: A list write without a timestamp takes effect after a later one

- **State:** fixed
- **Found by:** a tester (a model) of the fix of K1306 and K1307
- **Test:** `UncertainArrivalTest.RemovalPrecedesLaterUpdateByIndex`, `UncertainArrivalTest.ConditionalAppendPrecedesLaterAppend`

## Symptom

A write waited in a paused node, and both it and a later write of its list were acknowledged. The list is as if they had been sent in the other order:

- `l = l - [1]` and then `l[0] = 7` turn `[1, 2]` into `[7, 2]` instead of `[7]`. `DELETE l[0]` likewise removes the 1 instead of the 2.
- `l = l + [2] IF EXISTS` and then `l = l + [3]` turn `[1]` into `[1, 3, 2]`.

## Cause

The removal reads the list at the end of its interval and finds nothing, so it claims no cells. The search of a conditional write ignores the order of list elements.

## Fix

The claim of a list edit includes the cells that it reads, so another edit's barrier from the interval refuses it. The search of a conditional write counts the additions to its lists from the interval.

## Cost

Those writes get `WriteTimeout` without effect.
