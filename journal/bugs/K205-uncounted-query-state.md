# K205: Concurrent prepared reads take a node past its memory limit

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_query_state_memory.py::test_constants_of_prepared_filter_are_counted`, `tests/regression/memory/test_query_state_memory.py::test_reads_of_wide_table_are_counted`

## Symptom

At a limit of 256 MiB, 400 concurrent executions of a prepared `v IN (...) ALLOW FILTERING` with 2 MB of constants took the
node past 384 MiB, where it was killed. 12,000 concurrent reads of one cell by key, in a table of 4,000 columns, reached 289
MiB (P13.1).

## Cause

Each execution's `RowFilter` copies its operands (`src/cql/query/row_selection.cc:288`), and its `RowView` has a slot for
every column of the table (`src/cql/query/row_view.h:22`). Neither admission nor `SelectExecution::try_reserving` counts
them, and they are too small to spill.

## Fix

A query counts its filter operands, column slots, selectors and cell ranges: above 64 KiB in the budget of running statements,
and below that in admission. Without room it frees them and waits.

## Cost

Fewer such reads run at once.

## Evidence

The filter repeated in 4 of 4 runs, and on release 0.4. With the values in a bind marker and 40 executions in flight, the
peak was 99 MiB. The wide table reached 289, 257 and 250 MiB, and 249 on release 0.4; with 10 columns it reached 142.

Both tests pass with the fix.
