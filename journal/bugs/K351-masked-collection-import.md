# K351: An import stores masked collections while Cassandra caches the role's old permissions

- **State:** fixed
- **Found by:** a model tester of the fixes for imports
- **Test:** `tests/differential/test_masked_import.py::test_copy_after_grant_stores_no_masked_collection`

## Symptom

A `set<text>` column is `MASKED WITH DEFAULT`, and the role has only `SELECT`. `import copy` is refused. Repeated just after
`GRANT UNMASK`, it stores the empty masked set, reports "0 differ" and ends the import (IMPORT.3). Unlike the known remainder of
K318, this needs no `SELECT_MASKED`.

## Cause

`check_cached_permissions` (`src/cli/import/source_table.cc`) sends `WHERE column = null`, and accepts every answer without "has
no UNMASK". Cassandra does not allow `=` on a collection that is not frozen, and evidently rejects it before it checks the
permission. User types that are not frozen are probably affected too; they were not tested.

## Evidence

It showed in 2 of 2 runs with a `permissions_validity` of 10 minutes. With `frozen<set<text>>`, the test passed.

## Fix

`CONTAINS null` covered collections, but Cassandra accepts no restriction of a user type that is not frozen. The command now
[waits for the caches to expire](K318-import-with-cached-permissions.md) instead of probing them.
