# K93: One request, or two silent connections, make other tenants' writes fail

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tenant_isolation/test_tenant_blocking.py::test_request_with_many_commas_admits_other_tenants`, `tests/regression/tenant_isolation/test_tenant_blocking.py::test_incomplete_frames_leave_memory_for_other_tenants`

## Symptom

While one slow `SELECT` with 1.3 million commas ran, the node started no request of any tenant. Two connections that stopped
inside a large frame made it refuse all large requests (P8.3).

## Cause

The estimate for one request had no bound, and the budgets for running requests and incomplete frames had no share per
tenant.

## Fix

One request counts at most as much as holds back other large ones, which leaves the room for small ones intact. While the
budget is full, a tenant that holds at most half of it starts requests from a fallback budget. Incomplete frames are counted
by tenant, and a tenant with few has room beyond all that one other tenant can hold. A large frame that stalls for 15 s is
answered with `Overloaded` and freed.

## Cost

A node's request memory can exceed its earlier budgets by the fallback budgets, each a few percent of the limit. A request
above 1% of the memory still waits for the main budget, and several tenants together can fill both.

## Evidence

Without the fix, the tests' other tenant had 36 of 41 and 10 of 10 writes refused, and with it none. The testers' scripts
each held in 3 of 3 runs.
