# K1321: `restore --at` applies the oldest remembered wall offset to all earlier times

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.TimeBeforeTheOldestRememberedEpochIsAmbiguous`; `ArchiverTest.TimeBetweenForgottenStepsIsExactOrRefused` has the expected failure

## Symptom

A step of the wall clocks by 8 s and four more epochs preceded the first round of release 0.7. A time before the step gave 16 of 40 rows, without a warning, also where release 0.6 had restored it correctly.

## Cause

The cluster record keeps four epochs. The first offset of a series stood for every earlier time.

## Fix

A time before the start of the oldest remembered epoch is refused as ambiguous if that epoch's wall offset is 100 ms or more. The error names the cluster times for the offset zero and for that offset.
With a smaller offset, the restore warns. Refusing those too was rejected: changes of the version lead also begin epochs, so clusters whose clocks never stepped would lose restore points.

## What remains

If the clocks stepped and returned, and the cluster forgot both epochs before the first round, a time between the steps is off by the step, with a warning. Only a longer list of epochs in the cluster record can fix that.
