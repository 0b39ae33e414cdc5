# K800: `upgrade roll` restarts all isolated nodes at once

- **State:** fixed
- **Found by:** the scenario on 300 local nodes
- **Test:** `BatchPlannerTest.RestartsIsolatedNodesTogetherOnlyInRollback`

## Symptom

An overloaded cluster of release 0.5 had lost its clock. The first batch of its upgrade, which should be one node, held the nodes of all three regions.

## Cause

A node without a vote and a clock is restarted without any check. The status counts no vote of an isolated node, and an overload or a partition of all
regions isolates every node. The run's status was not saved, so this is inferred from the code: no other path returns such a batch for running nodes.

## Fix

An upgrade treats an isolated node like a serving one: it waits until the node can be stopped, and keeps the limits of a batch. A rollback still restarts
isolated nodes together, because the new release may be what isolates them.
