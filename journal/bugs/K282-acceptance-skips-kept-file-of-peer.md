# K282: `repair --accept-loss` discards a block that has just become readable on a peer

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/damage/test_loss_acceptance.py::test_acceptance_keeps_block_that_has_just_become_readable_on_peer`

## Symptom

One block fails its reads on all replicas. The errors end on node 1, and the command then runs on node 0. The block's two rows are lost
on all replicas, although they were readable (P12.1).

## Cause

Only the node that receives the command reads its kept files before it accepts the loss (`DamageRepairer::select_ranges_to_restore`).
Its peers read theirs every 2 s, and serve `kMergeRemnants` without doing so. They then replace their ranges with that node's.

## Fix

A peer reads its kept files again before it exports the remnants of a range whose loss is accepted. The reads of one loop run in
turn, so the export also follows a periodic read that has begun.

## Evidence

It showed in 2 of 2 runs. The test of [K244](K244-readable-block-is-discarded.md), which first waits for node 1 to read the block, loses no row.
