# K1164: Two returning copies vote with each other

- **State:** fixed
- **Found by:** a model, as a lead from the code; reproduced in the simulation
- **Test:** `WaitsForReachableSurvivor` in `tests/simulation/returning_node_test.cc`

## Symptom

`recover` continued from one copy, and both other nodes were then started together. They voted with each other until the survivor's status arrived.

## Cause

A restarted replica with a boot record voted after the first status, whichever peer sent it.

## Fix

It also waits for the other peer, unless the link to it is down or the status timeout has passed. [K1165](K1165-returning-copies-beside-silent-survivor.md) remains.

## Cost

A restarted replica votes after the farther peer's status instead of the nearer one's, and up to 1.5 s later beside a peer that is silent but not known to be down.
