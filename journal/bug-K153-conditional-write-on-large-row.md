# K153: Conditional writes to a large row time out

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_conditional_write_on_large_row.py::test_conditional_write_applies_beside_large_set`
- **Known issue:** A conditional write scans its whole row, and times out from about a million collection elements. Keep conditionally written columns apart from large collections.

## Symptom

Without a fault or contention, each conditional update of an `int` column gets `WriteTimeout` if the row also has a set of
3.2 million elements. That breaks CQL.1 and P13.2.

## Cause

`find_later_writes`, which commit e660dfd added to each round, exports all cells of the written rows, not only those that the
mutation changes.

## Evidence

The test failed in 2 of 2 runs. It passed with 20,000 elements, and on release 0.4.
