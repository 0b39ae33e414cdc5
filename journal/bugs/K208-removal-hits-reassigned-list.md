# K208: A removal by value removes another value of a concurrently assigned list

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/lists/test_list_edit_beside_assignment.py`

## Symptom

`l = [1, 2]` and `l[0] = 5` give `[5, 2]`. One client then sends `l = [1, 2]`, and another `l = l - [5]` about 1 ms later.
Both orders give `[1, 2]`, but the list is `[2]`: the acknowledged element 1 is lost (CQL.1, P1.5).

## Cause

`make_assigned_element_key` (`cql/query/row_writer.cc`) gives equal assignments the same element keys. The removal reads
the old list, and its tombstone deletes the new element with that key.

## Fix

From format 4, an update by index moves an assigned element to a second key, which directly follows the first. A removal of the new
value deletes only the second key, so the element of a repeated assignment survives, however late that arrives. Other removals delete
both. The check for shifted indexes pairs the tombstone with the moved value.

Release 0.4 updates in place, which would duplicate an element that is being moved. For an element that was updated before
finalization, the earlier remedy therefore stays: the removal reads again 500 ms after its start, and misses a slower assignment.

Keys that contain the version would restore K61. A backdated tombstone would let a resent update restore the removed value.

## Cost

One more tombstone for each edit of an assigned element.

## Evidence

It occurred in 10 of 10 trials on the reference WAN, and in 0 of 10 on release 0.4. The author of the fix of K61 suggested
the case.

Those runs preceded the fix. With it, the tester's test passes, and so does that of an assignment that is delayed by 1 s.
