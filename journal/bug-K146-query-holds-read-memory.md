# K146: One tenant's slow query makes other tenants' reads above 64 KiB fail

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_tenant_read_memory.py::test_slow_query_leaves_memory_for_other_tenants`
- **Known issue:** While one tenant's slow query without paging holds over 4% of a node's memory, other tenants' reads above 64 KiB get `Overloaded` on that node. Use paging.

## Symptom

On a node with 512 MiB, a tenant runs one unpaged `QUORUM` query that finds 24 MiB and then reads 20,000 absent keys.
Meanwhile another tenant's `SELECT` of 100 rows of 1 KiB gets `Overloaded`. No fault is needed. This breaks P8.3.

## Cause

`MemoryReservation::try_resize` (`cql/query/statement_memory.h:41`) lets one statement pass `max_reserved_bytes` (4% of
the memory), up to `max_result_bytes` (7%), and hold that for up to 60 s. It then refuses all others, without a share
per tenant. By the code, schema listings and writes of many rows wait for the same pool. K93 concerns other counters.

## Evidence

The test failed in 3 of 3 runs. The control, with a result of 2 MiB, passed each time.
