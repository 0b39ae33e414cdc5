# K220: A returning node's cluster record undoes a finalization or a node addition

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_return_after_image_recovery.py`

## Symptom

A recovery continued from an image that lacked some changes of the cluster record. The operator then finalized format 4.
When the absent node returned, the active format went back to 3 (P4.8). In another run, a node whose `node add` had
succeeded was no longer a member (MEMBER.2). Neither needed a confirmation.

## Cause

`Membership::adopt_record` (`src/cluster/membership.cc:200`) takes any record with a higher revision. A recovery raises
the revisions of descriptors, but that of the cluster record only with `--remove-absent-nodes`.

## Fix

A recovery raises the revision of the record's register, as it does for descriptors. The first change of the record after it
derives its revision from that one, and so supersedes every lost revision. Since [K253](K253-returning-lost-moves.md),
the nodes make that change at once.

That alone caused a worse bug: a member that only the lost history had added stayed unknown, and its writes were never merged. A
returning node now sends its record to the members, which add its lost members and moves (`merge_lost_changes`), and waits to start
until they have. If it reaches no member at its start, it proposes them once it has learned of the recovery; a crash just then loses them.

A node whose manifest has a later format than the record writes that format into the record, so a lost finalization returns too.

## Cost

Each recovery skips at least 262,144 revisions. No format changes. If both sides have changed the members, the lost side's removals
and spares must be repeated.

## Evidence

`test_returning_node_does_not_lower_active_format` failed in 3 of 3 runs before the fix, and passes with it.
`test_writes_of_lost_member_are_merged` covers the merge; with only the revision step, its scenario merged 100 of 200 rows.
