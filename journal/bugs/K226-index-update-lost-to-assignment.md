# K226: A list update by index is lost to a slightly later assignment

- **State:** fixed
- **Found by:** a model tester of clients
- **Test:** `tests/regression/cql/test_statement_anomalies.py::test_update_by_index_is_not_lost_to_the_assignment_that_it_read`

## Symptom

On `[1, 2]`, `l[2] = 9` in Europe and `l = [1, 2, 3]` in the east 2 ms later are both acknowledged, and the list is `[1, 2, 3]`.
One order gives an error, and the other `[1, 2, 9]` (P6.2, as K203).

## Cause

`is_appended_after` (`cql/query/row_writer.cc`) reads the version from the element key; assigned keys have none.

## Fix

An edit whose index resolves to an element that a higher version has assigned gets `WriteTimeout`, without effect. The cell's version
shows that. The extra element came from an edit that missed an assignment with a lower version, so an edit by index now reads after its
version lead. If a fault delays that assignment, the list still gains an element, as on Cassandra.

## Cost

An edit by index takes longer by the version lead, 100 ms on the reference WAN. An assignment that starts in that time makes it fail.

## Evidence

It showed in 4 of 4 attempts of one run, without a control. Concurrent `l = [4, 5, 6]` and `l[0] = 9` on `[1, 2, 3]` also gave
`[4, 9, 5, 6]` in 4 of 4 attempts.

Those runs preceded the fix. With it, the test passes, and so does `test_update_by_index_adds_no_element_to_earlier_assignment`.
