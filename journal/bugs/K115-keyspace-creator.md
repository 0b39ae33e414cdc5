# K115: An interrupted CREATE KEYSPACE locks out its creator

- **State:** fixed
- **Found by:** a model tester of the catalog
- **Test:** `tests/regression/tenant_isolation/test_keyspace_creator.py::test_interrupted_creation_grants_to_creator`

## Symptom

After a partition during `CREATE KEYSPACE`, the keyspace existed, but its creator had no permission on it, even after repeating the statement (P3.1).

## Cause

The grant was a second change after the creation. Nothing resumed it, and a repetition skipped it.

## Fix

The role first receives the grant, for a keyspace id that it reserves, and the keyspace is then created with that id. Repetitions reuse the
reservation. Resuming a later grant was rejected, because it could undo a `REVOKE`.

## Cost

One more strong read for a creator that is no superuser. An abandoned creation leaves a grant that applies to nothing, like that of a dropped keyspace.

## Evidence

The test failed without the fix, and passes with it. The reproduction held in 3 of 3 runs.
