# K146: One tenant's slow query makes other tenants' reads above 64 KiB fail

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/memory/test_tenant_read_memory.py::test_slow_query_leaves_memory_for_other_tenants`

## Symptom

While one tenant's unpaged query held 24 MiB on a node with 512 MiB, another tenant's `SELECT` of 100 KiB got `Overloaded`
(P8.3).

## Cause

One statement could fill the budget of running statements for up to 60 s, and no tenant had a share of it.

## Fix

`MemoryReservation` counts by tenant. While the budget is full, a tenant that holds at most half of its size reserves from a
fallback budget. Writes and large types use the same reservations. Schema listings have their own budget, which is served by
role.

## Cost

A node's request memory can exceed its earlier budgets by the fallback budgets, each a few percent of the limit.

## Evidence

The test failed in 3 of 3 runs without the fix, and passes with it.
