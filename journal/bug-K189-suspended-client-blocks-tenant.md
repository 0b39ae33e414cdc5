# K189: One suspended client makes its tenant's other reads and driver connections fail indefinitely

- **State:** partly fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/test_shared_budgets.py::test_suspended_client_leaves_its_tenant_able_to_read`
- **Known issue:** While several connections, or one with very large results, leave 10% of a node's memory unread, their tenant's other results above 64 KiB get `Overloaded` there, including drivers' schema queries. Several such tenants can affect the others. Close those connections.

## Symptom

A client requests 100 rows of 1 MB from a node with 512 MiB, and stops reading, as a suspended process does. Every result
above 64 KiB on the tenant's other connections then gets `Overloaded`, still 35 s later. With 1,500 columns in the tenant's
schema, the Python driver cannot connect through that node (P13.3, DRIVER.1).

## Cause

`ClientState::try_reserve_output` (`src/cql/session/client_state.cc:182`) lets one connection fill the node's whole output
budget, and nothing closes a connection that makes no progress. The fallback budget is only for other tenants. Release 0.4
refused results only on the connection with the backlog.

## Fix

A connection's results are refused once it holds three quarters of the output budget. Two suspended connections, or a last
result above a quarter of the budget, still fill it, because nothing closes a connection whose output makes no progress. The
test's case with two connections is an expected failure.

## Cost

A connection that pipelines large reads gets `Overloaded` at three quarters of the previous backlog.

## Evidence

It repeated in 3 of 3 runs. On release 0.4 the reads succeeded in 2 of 2 runs, and the driver connected.

The fixed case of the test failed without the fix, and passed with it in 3 of 3 runs.
