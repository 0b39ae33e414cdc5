# K1165: Two returning copies form their old quorum while the survivor is silent

- **State:** open
- **Found by:** a model, as a lead from the code; reproduced in the simulation
- **Test:** `DoesNotVoteWhileSurvivorIsCutOff` in `tests/simulation/returning_node_test.cc`, expected to fail

## Symptom

As [K1164](K1164-returning-copies-vote-together.md), while the survivor is cut off. The two serve the old state, and their writes must later be merged or exported.

## Cause

They have the same disks and receive the same messages as two replicas that restart while the third is down, without any recovery.

## Fix

None is possible while such replicas may vote, which P7 promises. The wait of K1164 covers only a survivor that answers.
