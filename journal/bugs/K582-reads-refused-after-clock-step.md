# K582: Reads are refused after the client's clock steps back

- **State:** fixed
- **Found by:** a model tester of the new [admission control](../admission.md); no release has it
- **Test:** `BacklogTest.ReadsAreNotRefusedAfterTheClientClockStepsBack`

An old timestamp counted as time in the queue, so 96 of 200 reads got `Overloaded` on an idle node. It now counts only while the connection was paused.
