# K154: After one large result, a tenant's next slow query makes other tenants' single-row writes fail

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_response_estimate.py::test_query_after_large_result_admits_other_tenants`
- **Known issue:** After a tenant reads a large result, its next slow query can make other tenants' requests on that node get `Overloaded` until it ends. With paging, small requests are spared.

## Symptom

On a node with 1,024 MiB, a tenant reads 64 MiB without paging. It then runs the same statement on absent keys, which
takes about 8 s and almost no memory. Meanwhile every single-row write of another tenant gets `Overloaded`. With default
paging at 512 MiB, a page of 4 MiB and then three slow unprepared `count(*)` queries made another tenant's write of 100
KB fail. No fault is needed. This breaks P8.3.

## Cause

`AdmissionControl::start_request` (`cql/scheduling/admission_control.cc:98`) charges the statement's largest recent
response, without a bound, for the whole execution. `may_start_request` (line 78) starts no small request above `2 *
max_running_bytes + max_request_bytes`, and no large one above `max_running_bytes`, whichever tenant holds those bytes.
K93 reaches the same check through `estimate_syntax_bytes`; bounding that estimate alone leaves this one.

## Evidence

The test failed in 3 of 3 runs, with 3 of 3 writes refused. The control, with a result of 10 MiB, passed each time. The
case with default paging was run once, and is not in the test.
