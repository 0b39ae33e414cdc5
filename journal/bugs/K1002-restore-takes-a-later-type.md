# K1002: A restore gives a dropped table a later type of the same name

- **State:** partly fixed
- **Found by:** the cluster suite
- **Test:** `tests/integration/test_archive.py::test_restore_reproduces_every_state`, which showed it in some runs

## Symptom

After `DROP TABLE`, `DROP TYPE` and `CREATE TYPE` with other fields, `restore --at` succeeded for an earlier time, and returned the table's values under the new fields.

## Cause

The last step of a drop stores the keyspace's types in the history. Since a drop returns before that step, the next two statements could precede it.

## Fix

In a keyspace with a history and types, `DROP TABLE` returns after its last step.

## What remains

By reading, the same can happen if that `DROP TABLE` fails or its coordinator crashes, and another client replaces the type before the replicas finish the drop.
`DROP TYPE` should first finish the drops of the tables that name the type.
