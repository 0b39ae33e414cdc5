# K208: A removal by value removes another value of a concurrently assigned list

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_list_edit_beside_assignment.py::test_removal_spares_other_values_of_concurrent_assignment`
- **Known issue:** If one connection assigns a list the value of its previous assignment while another edits it, the edit can remove or replace the wrong element. Use conditional writes for such lists.

## Symptom

`l = [1, 2]` and `l[0] = 5` give `[5, 2]`. One client then sends `l = [1, 2]`, and another `l = l - [5]` about 1 ms later.
Both orders give `[1, 2]`, but the list is `[2]`: the acknowledged element 1 is lost (CQL.1, P1.5).

## Cause

`make_assigned_element_key` (`cql/query/row_writer.cc`) gives equal assignments the same element keys. The removal reads
the old list, and its tombstone deletes the new element with that key.

## Evidence

It occurred in 10 of 10 trials on the reference WAN, and in 0 of 10 on release 0.4. The author of the fix of K61 suggested
the case.
