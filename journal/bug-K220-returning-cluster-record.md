# K220: A returning node's cluster record undoes a finalization or a node addition

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_return_after_image_recovery.py::test_returning_node_does_not_lower_active_format`
- **Known issue:** If `recover` lost membership changes, a node that returns with them can replace the cluster record. That undoes later node additions, and can lower the active format. Merge or remove absent nodes before you add nodes or finalize.

## Symptom

A recovery continued from an image that lacked some changes of the cluster record. The operator then finalized format 4.
When the absent node returned, the active format went back to 3 (P4.8). In another run, a node whose `node add` had
succeeded was no longer a member (MEMBER.2). Neither needed a confirmation.

## Cause

`Membership::adopt_record` (`src/cluster/membership.cc:200`) takes any record with a higher revision. A recovery raises
the revisions of descriptors, but that of the cluster record only with `--remove-absent-nodes`.

## Evidence

The promise was broken in 3 of 3 runs.
It held in the control: no lost change of the record.
