# K951: A restore takes a wall clock time for a cluster time

- **State:** fixed
- **Found by:** the audit, after a power loss
- **Test:** `ArchiverTest.TimesOfForgottenEpochsAreRefused`

## Symptom

A cluster starts with wall clocks that are 5 s behind, which NTP then corrects. `restore --at` succeeds with the writes of the 5 s after that time.

## Cause

The cluster time only slews toward the wall clocks, so versions keep the offset for days. The restore compared its argument with versions directly.

## Fix

Each round stores the offsets of the agreed timestamp epochs in the head. `--at` and the printed times are converted with them. The cluster keeps four epochs, so an
archiver that has missed some, and finds another offset, refuses the times between.

The change feed stays in cluster time, like `WRITETIME` and `now()`. Its windows are complete in that time, and a cursor never needs a conversion.
