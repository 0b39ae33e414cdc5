# K154: After one large result, a tenant's next slow query makes other tenants' single-row writes fail

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/memory/test_response_estimate.py::test_query_after_large_result_admits_other_tenants`

## Symptom

A tenant read 64 MiB without paging, and then ran the same statement on absent keys for 8 s. Meanwhile every write of another
tenant got `Overloaded` (P8.3). With paging, slow unprepared queries blocked writes of 100 KB.

## Cause

Admission charged the statement's largest recent response, without a bound or a share per tenant. An unprepared query also
occupied the write window, since it might have been a write.

## Fix

The bound and the fallback budget of K93 cover the estimate. An unprepared query releases the write window once it is
compiled.

## Cost

A node's request memory can exceed its earlier budgets by the fallback budgets, each a few percent of the limit.

## Evidence

The test failed in 3 of 3 runs without the fix, and passes with it. A unit test in `admission_control_test.cc` covers the
unprepared queries.
