# K179: A list edit changes the elements that the same batch assigns

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_list_edits.py::test_removal_in_batch_spares_assigned_elements`
- **Known issue:** If a batch edits a list and also assigns it the value of its previous assignment, the edit removes or replaces an assigned element. Use separate statements.

## Symptom

After `l = [1, 2]`, a batch of `l = l - [1]` and `l = [1, 2]` gives `[2]`. An edit addresses only stored elements, so the
result should be `[1, 2]` (CQL.1).

## Cause

`make_assigned_element_key` (`cql/query/row_writer.cc`) gives equal assignments the same element keys. The tombstone of
the stored element therefore also deletes the assigned one, which has the same version.

## Evidence

It is deterministic. The result is `[1, 2]` on release 0.4, and if the stored list is `[1, 3]`. It was not run on Cassandra.
