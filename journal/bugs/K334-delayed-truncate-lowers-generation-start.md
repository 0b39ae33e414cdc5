# K334: A delayed TRUNCATE lets an old insert undo a later delete and TRUNCATE

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_generation_start.py::test_delayed_truncate_does_not_admit_insert_from_before_later_truncate`

## Symptom

Node 2 is cut off. It receives a `TRUNCATE` at 0 s and an `INSERT` at 0.4 s. At 0.7 s, node 0 acknowledges a `DELETE` of that row, and then
another `TRUNCATE`. After the heal, the row exists (BRIEF.5, P9.1, P9.6).

## Cause

`advance_removal` (`catalog/table_operations.cc`) dates the next generation by the delayed statement, so the generation's start decreases.
The later truncation has erased the tombstone that the fix of [K281](K281-truncate-lets-insert-undo-delete.md) searches for.

## Fix

`advance_removal` never lowers the start of a table's generation. That costs nothing.

## Evidence

Without a WAN, it showed in 1 of 3 trials with the partition alone, and in 7 of 7 with the insert delayed on its connection. On the
reference WAN, it showed in 1 of 2 with both. Without the first `TRUNCATE`, it showed in 0 of 8.
