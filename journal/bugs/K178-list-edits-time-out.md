# K178: Concurrent list edits run one at a time and fail, even on different partitions

- **State:** partly fixed
- **Found by:** a model tester of write order
- **Test:** `tests/regression/pipelining/test_list_edits.py`
- **Known issue:** On one connection, deletions by index and list edits of alternating kinds run in turn if they concern one row, or over 32 rows in several partitions; those that wait for 7 s get `WriteTimeout`, without effect. Send fewer at once.

## Symptom

The Python driver's `execute_concurrent`, at its default concurrency of 100, runs `SET l[0] = 9` on 40 rows in each of 200
partitions. On a healthy cluster with the reference WAN, 128 statements get `WriteTimeout` (P13.3, DRIVER.1). Of 100 edits of
different indexes in one row, 62 fail.

## Cause

`MutationSet::add_list_access` (`cql/query/mutation_set.cc`) turns more than 32 accesses into one access to all
partitions of all tables. `ListSequencer` then runs each statement after the previous one's answer, and
`resume_after_predecessor` refuses it at an age of 7 s. Assignments to indexes shift no element, but also wait for each
other.

## Fix

More than 32 accesses to one partition become one access to that partition. Updates by index shift nothing, so they no longer wait for
each other, and an update of a prepended element no longer counts as a prepend. Deletions by index still run in turn, because each
reads the result of the previous one.

## Evidence

With 32 rows per statement, all 200 succeed in 0.4 s. Release 0.4 runs both loads in under 0.4 s without an error.

Those runs preceded the fix. With it, both of the tester's loads succeed. The test of 100 deletions in one row fails as expected.
