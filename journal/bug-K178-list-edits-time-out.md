# K178: Concurrent list edits run one at a time and fail, even on different partitions

- **State:** open, not reached
- **Found by:** a model tester of write order
- **Test:** `tests/regression/test_list_edits.py::test_concurrent_edits_of_different_partitions_succeed`
- **Known issue:** A connection runs about five list edits by index per second if they share a row or each change over 32 rows. Those that wait 7 s get `WriteTimeout`. Keep fewer than 30 in flight.

## Symptom

The Python driver's `execute_concurrent`, at its default concurrency of 100, runs `SET l[0] = 9` on 40 rows in each of 200
partitions. On a healthy cluster with the reference WAN, 128 statements get `WriteTimeout` (P13.3, DRIVER.1). Of 100 edits of
different indexes in one row, 62 fail.

## Cause

`MutationSet::add_list_access` (`cql/query/mutation_set.cc`) turns more than 32 accesses into one access to all
partitions of all tables. `ListSequencer` then runs each statement after the previous one's answer, and
`resume_after_predecessor` refuses it at an age of 7 s. Assignments to indexes shift no element, but also wait for each
other.

## Evidence

With 32 rows per statement, all 200 succeed in 0.4 s. Release 0.4 runs both loads in under 0.4 s without an error.
