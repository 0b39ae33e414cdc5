# K226: A list update by index is lost to a slightly later assignment

- **State:** open, not reached
- **Found by:** a model tester of clients
- **Test:** `tests/regression/test_statement_anomalies.py::test_update_by_index_is_not_lost_to_the_assignment_that_it_read`
- **Known issue:** A list update by index can succeed without effect if another client assigns a longer list milliseconds later. Use conditional writes for such lists.

## Symptom

On `[1, 2]`, `l[2] = 9` in Europe and `l = [1, 2, 3]` in the east 2 ms later are both acknowledged, and the list is `[1, 2, 3]`.
One order gives an error, and the other `[1, 2, 9]` (P6.2, as K203).

## Cause

Probably `is_appended_after` (`cql/query/row_writer.cc`), which reads the version from the element key; assigned keys have none.

## Evidence

It showed in 4 of 4 attempts of one run, without a control. Concurrent `l = [4, 5, 6]` and `l[0] = 9` on `[1, 2, 3]` also gave
`[4, 9, 5, 6]` in 4 of 4 attempts.
