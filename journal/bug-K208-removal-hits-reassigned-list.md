# K208: A removal by value removes another value of a concurrently assigned list

- **State:** partly fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_list_edit_beside_assignment.py`
- **Known issue:** After an update by index, a removal of the new value can delete the original element of a concurrent, identical reassignment of the list that is delayed by about 500 ms. Use conditional writes for such lists.

## Symptom

`l = [1, 2]` and `l[0] = 5` give `[5, 2]`. One client then sends `l = [1, 2]`, and another `l = l - [5]` about 1 ms later.
Both orders give `[1, 2]`, but the list is `[2]`: the acknowledged element 1 is lost (CQL.1, P1.5).

## Cause

`make_assigned_element_key` (`cql/query/row_writer.cc`) gives equal assignments the same element keys. The removal reads
the old list, and its tombstone deletes the new element with that key.

## Fix

An assigned element's key now contains a hash of its value. A removal by value that finds another value under such a key waits until
500 ms after its start and reads the list again, so it sees every timely assignment that replicates normally.

An assignment that is delayed for longer still loses the element. Keys that contain the version would end that, but restore K61, which
needs only a resent assignment. A tombstone with the version of the cell that was read would lie below the closed timestamp.

## Cost

Such a removal takes over 500 ms, and so delays the connection's later edits of that row.

## Evidence

It occurred in 10 of 10 trials on the reference WAN, and in 0 of 10 on release 0.4. The author of the fix of K61 suggested
the case.

Those runs preceded the fix. With it, the tester's test passes. The test of a slowly replicated assignment fails as expected.
