# K344: A `DROP KEYSPACE` that resumes after `recover` makes the merge delete the re-created keyspace

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

A node crashes during `DROP KEYSPACE app`. The statement succeeds, and the client creates `app` again and writes 200 rows. `recover` later
continues from the crashed node. When the node with the rows returns, the merge prints that the table "was truncated or dropped since", and
deletes the new keyspace with all its rows. No client has run a statement since the recovery (RECOVER.3, P12.1).

After a crash during `DROP TABLE`, the re-created table keeps its rows, but becomes `items_recovered`, and `items` does not exist.

## Cause

The surviving descriptor is in the state `DROPPING`, so the cluster finishes that drop again. `find_ancestry` takes this update for a change
since the recovery. `merge_keyspace` (`src/catalog/history_merge.cc`) accepts the returning keyspace in place of an invisible one only if
that is unchanged. `adopt_table` then fails, and the returning tables' stores are fenced. The merge ignores that the recovery's base was
already `DROPPING`.

## Fix

A drop counts as preceding the recovery if the recovery's base is `DROPPING`, or if the update that began it is in both histories.
The returning successor of such a keyspace or table takes its name. A drop that a client began after the recovery still holds.

## Evidence

It showed in 12 of 12 runs of the test. With the crash after the end of the drop, all rows returned (1 run).
The test passes with the fix. `ResumedDropTest` in `tests/unit/catalog/history_merge_test.cc` scripts each case.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
