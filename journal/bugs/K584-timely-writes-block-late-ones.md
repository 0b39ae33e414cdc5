# K584: Timely writes block the late ones that they wait for

- **State:** fixed
- **Found by:** a model tester of the new [admission control](../admission.md); no release has it
- **Test:** `AdmissionControlTest.RequestsThatPassALateOneAndWaitForItDoNotBlockIt`

Timely list removals passed queued late appends, filled the write window and waited for them, until all failed after 7 s. The scheduler now skips a lane that has no room.
