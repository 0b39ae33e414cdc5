# K191: One slow query makes its tenant's batches above 128 KiB fail

- **State:** partly fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/test_shared_budgets.py::test_slow_query_admits_batches_of_its_tenant`
- **Known issue:** While a slow unpaged query holds 4% of a node's memory, its tenant's batches and `IN` writes get `Overloaded` there if they exceed about 1 MiB, or exceed their bound values by 128 KiB. Use paging.

## Symptom

One unpaged `SELECT` holds 24 MB for several seconds on a node with 512 MiB. A sequential client of the same tenant gets
`Overloaded` for batches of two rows of 70 KB (P13.3).

## Cause

Since the fix of K91, `estimate_held_bytes` (`src/cql/query/write_execution.cc:27`) reserves every write of several rows
above 128 KiB in the budget of running statements, even if admission has already counted its body. One query can fill that
budget for up to 60 s, and the fallback budget is only for other tenants.

## Fix

The threshold of 128 KiB excludes up to 1 MiB of bound values, which admission has counted. Larger batches, batches of literals
or of hundreds of rows, and writes that `IN` multiplies still share their budget with queries. The test's case with batches of
1.4 MB is an expected failure.

## Evidence

It repeated in 3 of 3 runs, with 5 of 9 batches refused in the test. On release 0.4 none was refused in 2 of 2 runs.

The fixed case of the test failed without the fix, and passed with it in 3 of 3 runs.
