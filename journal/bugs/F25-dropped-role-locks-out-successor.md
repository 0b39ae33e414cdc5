# F25: A dropped role's connections lock out a new role of its name

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_tenant_isolation.py::test_connections_of_dropped_role_do_not_count_for_its_successor`

## Symptom

After `DROP ROLE` and `CREATE ROLE`, the new role got `Overloaded` at every login while the old connections stayed open.

## Cause

A node counted connections, like all quotas, by the role's name.

## Fix

It counts them by the role's id. A connection whose role turns out to be dropped also moves to a common tenant of dropped roles, so its refused
requests use neither the rate nor the queue of the new role. Closing it instead would not reach an idle connection, and would replace the error
that names the cause with failed logins.

## Cost

None.
