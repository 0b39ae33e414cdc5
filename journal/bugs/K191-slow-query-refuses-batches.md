# K191: One slow query makes its tenant's batches above 128 KiB fail

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tenant_isolation/test_shared_budgets.py::test_slow_query_admits_batches_of_its_tenant`

## Symptom

One unpaged `SELECT` holds 24 MB for several seconds on a node with 512 MiB. A sequential client of the same tenant gets
`Overloaded` for batches of two rows of 70 KB (P13.3).

## Cause

Since the fix of K91, `estimate_held_bytes` (`src/cql/query/write_execution.cc:27`) reserves every write of several rows
above 128 KiB in the budget of running statements, even if admission has already counted its body. One query can fill that
budget for up to 60 s, and the fallback budget is only for other tenants.

## Fix

Mutations no longer share a budget with the rows of queries. A write grows its count in admission
(`AdmissionControl::try_grow_request`), and uses a separate overflow budget when that has no room.

## Failed attempts

Exempting up to 1 MiB of bound values left larger batches, literals and `IN` writes refused.

## Evidence

It repeated in 3 of 3 runs, with 5 of 9 batches refused in the test. On release 0.4 none was refused in 2 of 2 runs. Both
cases of the test pass with the fix.
