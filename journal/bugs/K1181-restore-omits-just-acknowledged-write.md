# K1181: `restore --at` omits a write that was acknowledged just before the time

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.TimeSeparatesAcknowledgedFromLaterWritesDespiteDrift`

## Symptom

With the servers' clocks 5 ms ahead, a restore to the time of an acknowledgement lacked that write, and exited with 0.

## Cause

A write is acknowledged as soon as the cluster time passes its version, and an epoch's offset ignores a drift of up to 10 ms. The restore cut at the time plus that offset, with no margin.

## Fix

A write that starts at the time has a version one lead higher, so the restore cuts half a lead higher. The whole lead would be exact for stamped writes, but would leave no margin for
those that are dated by their arrival. Printed times use the same offset, so that the end of an interval can be restored.
