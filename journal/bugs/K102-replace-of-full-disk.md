# K102: Replacing a node with a full disk never ends

- **State:** fixed
- **Found by:** a model tester of replication and membership
- **Test:** `tests/regression/membership/test_move_faults.py::test_node_with_full_disk_is_replaced`

## Symptom

`node replace` stayed at 4 running and 252 waiting moves, and copied nothing. That breaks MEMBER.2.

## Cause

The node could not store the cluster record, so it served no snapshot, while its statuses kept the targets from rebuilding.
For the same reason it would never have learned of its departure.

## Fix

A source that has refused writes for 10 s, while both peers accept them, counts as silent, so the target rebuilds from the
peers. A node that cannot store the record of its departure within 5 s exits without it.

## Cost

The first moves from such a node start their copies after 10 s.

## Evidence

Both cases failed without the fix and pass with it. The reproduction held in 3 of 3 runs.
