# K1002: A restore gives a dropped table a later type of the same name

- **State:** fixed
- **Found by:** the cluster suite
- **Test:** `tests/integration/test_archive.py::test_restore_reproduces_every_state`, which showed it in some runs; `KeyspaceTest.TypeDropFinishesAnAbandonedTableDropInAKeyspaceWithHistory`

## Symptom

After `DROP TABLE`, `DROP TYPE` and `CREATE TYPE` with other fields, `restore --at` succeeded for an earlier time, and returned the table's values under the new fields.

## Cause

The last step of a drop stores the keyspace's types in the history. Since a drop returns before that step, the next two statements could precede it.

## Fix

In a keyspace with a history and types, `DROP TABLE` returns after its last step.
That left a drop whose coordinator fails, so `DROP TYPE` now first finishes the unfinished table drops of such a keyspace.
The wait stays for the `DROP TYPE` of nodes of release 0.6.
