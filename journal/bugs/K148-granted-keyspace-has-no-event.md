# K148: A connected driver does not learn of a keyspace that its role is granted

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_schema_listings.py::test_driver_learns_of_granted_keyspace`

## Symptom

A tenant's Python driver is connected. A superuser creates a second keyspace, grants it, and creates a table in it 5 s
later. The driver's metadata still lacks the table after 20 s. In a longer run it lacked the keyspace after 70 s and a
second table. This breaks DRIVER.5.

## Cause

`EventPublisher` (`cql/session/event_publisher.cc:42`) drops the keyspace's `CREATED` event, which always precedes the
grant, and `update_watches` sends none when a keyspace becomes visible. The Python driver ignores events for tables of
an unknown keyspace. By the code, `REVOKE` sends no `DROPPED` event either.

## Evidence

The test failed in 2 of 2 runs. The control, which connects after the grant, passed each time.

## Fix

When a connection loads a revision of its role that has gained keyspaces, it gets `CREATED` events for each of them, its types and its
tables. The Python driver needs all three kinds. The test passes with the fix, as does one for objects that precede the grant.
`REVOKE` still sends no event, because the keyspace has not been dropped.

## Cost

One strong listing of the keyspace for each registered connection of the role, one at a time per event loop.
