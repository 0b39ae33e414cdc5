# K261: CREATE KEYSPACE IF NOT EXISTS makes table creations run in turn and time out

- **State:** fixed
- **Found by:** a model tester of request order
- **Test:** `tests/regression/tenant_isolation/test_shared_connection_load.py::test_table_creations_succeed_beside_repeated_keyspace_creations`

## Symptom

On a healthy cluster with the reference WAN, one connection alternates `CREATE KEYSPACE IF NOT EXISTS` of an existing keyspace and
`CREATE TABLE IF NOT EXISTS` of a new table in it, at 20 statements per second. Most get `WriteTimeout` (BRIEF.15, DRIVER.1).

## Cause

Since the fix of K187, `SchemaSequencer::try_start_change` (`cql/session/schema_sequencer.cc`) applies `affects_access` in both
directions. A keyspace creation thus waits for earlier table creations, and the next table for it. It gets `is_repeated_creation`
only when it waits for another creation of the keyspace. Statements expire after 1.5 s.

## Fix

A keyspace creation waits only for earlier changes of the keyspace itself. If the keyspace exists, the creation changes nothing.

## Cost

A change inside an absent keyspace can succeed instead of failing if a later creation of that keyspace overtakes it, as on 0.4.
Alternating creations and alterations of one table still run in turn.

## Evidence

In three runs, 46 to 56 of 80 statements failed. Release 0.4 failed none in two runs, and passes the test. Synchronous threads got
no error, but 64 of them created only 144 tables in a run of 4 s, against 676 on 0.4. Alternating `CREATE TABLE IF NOT EXISTS` and
`ADD IF NOT EXISTS` on one table likewise fell from 435 pairs to 168.

Those runs preceded the fix. The test passes with it.
