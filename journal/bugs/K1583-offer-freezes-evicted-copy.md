# K1583: An offer to an evicted replica makes `recover` freeze its copy

- **State:** fixed
- **Found by:** the simulation
- **Test:** `AbsentReplicaTest.EvictedReplicaIsOfferedNoEntry`

## Symptom

After an eviction and a lost disk, `recover` demanded an export of the evicted copy (`eviction` seed 50009).

## Cause

The survivor offered the lost origin's last entry to the evicted node, which committed it before it learned of its eviction.

## Fix

No entry is offered to a region without a holder.

## Cost

None.
