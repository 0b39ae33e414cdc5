# K177: An acknowledged list removal misses an acknowledged prepend

- **State:** fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/pipelining/test_list_edits.py::test_acknowledged_removal_removes_prepended_element`

## Symptom

`l = [0] + l` is acknowledged. A client whose clock is 0.2 s behind then sends `l = l - [0]`, which is acknowledged and has
no effect (P6.1, P10.2). Its `l[2] = 9` on the same three elements gets `Invalid`: "list has size 2".

## Cause

`RowWriter::read_list` (`cql/query/row_writer.cc`) skips the elements that were prepended above the write's version, also
for a late write. The mutation then has no tombstone, so the conflict search finds nothing. An index error precedes the index
check.

## Fix

A late edit skips only the prepends that were not visible at its arrival. It addresses the others, so the conflict search or the
index check refuses it.

## Evidence

It repeated in every trial, with lags of 0.2 and 0.5 s. Without a lag, and on release 0.4, the element is removed. After an
append instead of a prepend, the removal is correctly refused.

Those runs preceded the fix. With it, the tester's test passes.
