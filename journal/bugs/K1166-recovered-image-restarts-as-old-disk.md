# K1166: A recovered image restarts as an old disk when it receives another shard

- **State:** open
- **Found by:** a model, as a lead from the code; reproduced in the simulation
- **Test:** `ReceivesReplicaOfShardThatWasNeverRecovered` in `tests/simulation/returning_node_test.cc`, expected to fail

## Symptom

A recovery continued from an old image of a node. A replica of a shard that was never recovered later moved there. The node restarted under a new disk id, and all its
replicas were rebuilt. No write was lost: each copy is kept until two others cover it.

## Cause

A peer still has a disk mark of the lost history. The offset of [K400](K400-recovered-image-distrusts-itself.md) belongs to a shard's recoveries, and this shard has none.

## Fix

Not built. The offset would have to belong to the disk, be durable, and reach all its event loops. Peers derive it from the shard's recoveries when they store marks, so that changes a format.
