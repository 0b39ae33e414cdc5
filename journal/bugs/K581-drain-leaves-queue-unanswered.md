# K581: A drain leaves queued requests unanswered

- **State:** fixed
- **Found by:** a model tester of the new [admission control](../admission.md); no release has it
- **Test:** `BacklogTest.DrainAnswersEveryQueuedRequestWithinASecond`

SIGTERM closed a connection with 334 requests that had not started. A drain now empties the queues.
