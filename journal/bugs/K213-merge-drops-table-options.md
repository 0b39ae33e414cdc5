# K213: A merge drops the returning copy's table options if the other side changed the table in any way

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_copy_with_lost_schema_change_is_frozen_and_exported`

## Symptom

The returning copy had removed a default TTL. The serving side added a column, or only ran `CREATE TABLE IF NOT EXISTS`.
After the merge, new rows get the removed TTL. The command prints no note, although it "combines the changes of both
sides" (RECOVER.3, P11.1).

## Cause

`merge_table` (`src/catalog/history_merge.cc:158`) takes the returning options only if the serving descriptor has no
update at all. `merge_keyspace` has the same condition.

## Fix

The options of tables and keyspaces are merged one by one against the [base](K211-merge-after-long-history.md). If both
sides changed one, the later `ALTER` holds, and the command names the object. The merge of types had the opposite mistake:
it restored a type that had been dropped since.

## Evidence

Before the fix, the promise was broken in 3 of 3 runs.
It held in the control: no statement on the serving side.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
