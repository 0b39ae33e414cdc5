# K218: Concurrent changes of a large user type exceed the memory limit and fail other tenants

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/tables/test_concurrent_type_changes.py::test_concurrent_field_additions_spare_other_tenants`

## Symptom

A tenant sends 128 concurrent `ALTER TYPE ADD` for a type of 0.7 MB. Another tenant's single-row writes get `WriteTimeout` or
`Unavailable` (P8.3), and the node reaches up to 280 MiB at a limit of 256 (P13.1). `CREATE TYPE` and `DROP TYPE` also failed
such writes, in one run each.

## Cause

Admission counted only the text of a schema statement, and allows 64 for each tenant and loop. Each holds and proposes its own
copies of the keyspace's descriptor.

## Fix

A schema change reserves its copies of a large descriptor in a budget with a fallback share for other tenants. It waits for
that round-robin by role, and then starts again with fresh permissions.

## Cost

A change that has waited for 10 s gets `Overloaded`, without effect.

## Evidence

The other tenant's writes failed in 6 of 6 runs, and the limit was exceeded in 4. Release 0.4 reached 303 to 356 MiB. With a
type of three fields, no write of the other tenant failed and the peak was 148 MiB, but the last response took over two
minutes.

The test passes with the fix.
