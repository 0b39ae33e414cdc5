# K1308: After a stall, a list edit without a timestamp is refused because of its own connection

- **State:** fixed for plain predecessors
- **Found by:** a tester (a model) of the fix of K1300
- **Test:** `UncertainArrivalTest.EditByIndexFollowsAssignmentOfItsConnection`

## Symptom

After a stall of 0.1 s, the pipelined `l = [1, 2]` and `l[0] = 3` gave `WriteTimeout` in 4 of 4 trials. Release 0.6 completes both.

## Cause

By the code: `check_list_indexes` and `check_order` search from the start of the arrival, and do not exempt the writes of the connection.

## Fix

All three searches of an uncertain write ignore its connection's earlier plain writes (`ConflictDetector::ignore_ordered_writes`). Before, one counted them as successors, and two as conflicts.
That is right only since the fix of [K1500](K1500-own-write-hides-later-equal-write.md).

A conditional predecessor that has already committed still conflicts, because a ballot does not show its connection ([K1465](K1465-claim-without-effect-refuses-writes.md)).

## Cost

None.
