# K321: After a recovery from an image, a resumed node stops all recovered shards

- **State:** fixed
- **Found by:** a model tester of the recovery fixes
- **Test:** `tests/regression/recovery/test_return_without_restart.py::test_resumed_node_does_not_outdate_recovered_image`

## Symptom

As [K221](K221-returning-mark-stops-cluster.md), but the absent node is paused and resumed. The recovered disk counts as an old copy, and reads get
`Unavailable` (RECOVER.2).

## Cause

The resumed node's contact still has the mark id from before the recovery. Its first status therefore
carries a mark of the lost history, which `PeerTracker::check_own_disk` accepts with a zero offset.

## Fix

A replica whose marks have an offset ignores a mark without it, if the recovery has fenced the sender and the sender runs this
release. The sender learns the offset from the reply, as it does after a restart. All other marks are checked as before, so a node
that returns on release 0.4 still has the effect that K221 describes.

## Evidence

The test failed before the fix. With it, the test passed in 13 of 13 runs, including the merge of the resumed node's rows.
