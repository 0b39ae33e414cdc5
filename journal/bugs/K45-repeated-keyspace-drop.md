# K45: DROP KEYSPACE IF EXISTS returns during another drop

- **State:** fixed
- **Found by:** a model tester of the catalog
- **Test:** `tests/regression/membership/test_interrupted_removals.py::test_repeated_drop_finishes_keyspace_drop`

## Symptom

After the coordinator of a `DROP KEYSPACE` had failed, a repetition with `IF EXISTS` succeeded while other nodes still acknowledged
writes and returned rows (P11.1). `DROP TABLE IF EXISTS` did the same.

## Cause

The executor took a keyspace in the state `DROPPING` for missing, and never called the catalog.

## Fix

Both drops now reach the catalog in a missing keyspace, with an id that matches no keyspace, and finish the other statement's
work. With [K42](K42-failed-removal.md), the writes also stop before the keyspace is hidden.

`DROP ROLE IF EXISTS` had the same mistake by reading: it did not raise the floor of a drop that had timed out. A dropped role now keeps its id for that.

## Cost

The repetition takes as long as the drop.

## Evidence

Both cases of the test failed without the fix. The reproduction held in 3 of 3 runs.
