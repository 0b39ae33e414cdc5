# K580: A loader's backlog blocks its tenant's new sessions

- **State:** fixed
- **Found by:** a model tester of the new [admission control](../admission.md); no release has it
- **Test:** `BacklogTest.BacklogOfOneConnectionDoesNotDelayAnotherOfItsTenant`

Behind a queue of 3 s, the Python driver's first reads exceeded its timeout of 2 s. A tenant's connections now take turns.
