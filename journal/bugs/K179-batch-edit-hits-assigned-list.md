# K179: A list edit changes the elements that the same batch assigns

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/pipelining/test_list_edits.py::test_removal_in_batch_spares_assigned_elements`

## Symptom

After `l = [1, 2]`, a batch of `l = l - [1]` and `l = [1, 2]` gives `[2]`. An edit addresses only stored elements, so the
result should be `[1, 2]` (CQL.1).

## Cause

`make_assigned_element_key` (`cql/query/row_writer.cc`) gives equal assignments the same element keys. The tombstone of
the stored element therefore also deletes the assigned one, which has the same version.

## Fix

An assignment takes keys that derive from its version if the same write has read elements of that list (`RowWriter::has_read_elements`).

## Cost

The attempts of such a batch no longer share their element keys, as in release 0.4.

## Evidence

It is deterministic. The result is `[1, 2]` on release 0.4, and if the stored list is `[1, 3]`. It was not run on Cassandra.

Those runs preceded the fix. With it, the tester's test passes.
