# K189: One suspended client makes its tenant's other reads and driver connections fail indefinitely

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tenant_isolation/test_shared_budgets.py::test_suspended_client_leaves_its_tenant_able_to_read`

## Symptom

A client requests 100 rows of 1 MB from a node with 512 MiB, and stops reading, as a suspended process does. Every result
above 64 KiB on the tenant's other connections then gets `Overloaded`, still 35 s later. With 1,500 columns in the tenant's
schema, the Python driver cannot connect through that node (P13.3, DRIVER.1).

## Cause

`ClientState::try_reserve_output` (`src/cql/session/client_state.cc:182`) lets one connection fill the node's whole output
budget, and nothing closes a connection that makes no progress. The fallback budget is only for other tenants. Release 0.4
refused results only on the connection with the backlog.

## Fix

A connection's results are refused once it holds three quarters of the output budget. While the budget is full, or half full
with a refusal in the last 2 s, the node closes each connection whose peer has acknowledged no output for 10 s.

## Failed attempts

The share per connection alone let two suspended connections, or one very large result, fill the budget.

## Cost

A suspended client loses its connection and the responses on it. Until then, for about 11 s, its tenant's large results can
get `Overloaded`. Connections that keep reading, however slowly, keep their part of the budget.

## Evidence

It repeated in 3 of 3 runs. On release 0.4 the reads succeeded in 2 of 2 runs, and the driver connected. Both cases of the
test pass with the fix.
