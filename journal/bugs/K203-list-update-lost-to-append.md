# K203: A list update by index is lost to a slightly later append

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/lists/test_list_edit_before_append.py::test_acknowledged_list_update_survives_later_append`

## Symptom

For the list `[1, 2]`, one client sends `l[2] = 9`, and another appends 3 about 2 ms later. Both succeed, and the list is
`[1, 2, 3]`. One order would give an error, and the other `[1, 2, 9]` (P6.2).

## Cause

`RowWriter::read_list` (`cql/query/row_writer.cc`) skips only prepended elements with a higher version. The edit
addresses the appended element, and loses to its version.

## Fix

An edit whose index resolves to an element that a higher version has appended gets `WriteTimeout`, without effect. Skipping such
elements was rejected: a concurrent assignment through release 0.4 would make the list seem empty.

## Evidence

It occurred in 29 of 30 trials with the edit in Europe and the append in the east, and in 0 of 30 with both in the east.
Cassandra may have the same race; that was not tested.

Those runs preceded the fix. With it, the tester's test passes.
