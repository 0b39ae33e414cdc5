# K215: The merge of a second returning copy loses its rows of a table that both sides created

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_export.py::test_two_returning_copies_are_both_exported`

## Symptom

A recovery continued from an old image, and the application created a lost table again. The first returning copy's rows
were moved into it. The second copy had 40 further acknowledged rows. Its merge succeeds, but the table has none of them
(RECOVER.3). They remain in a store that the catalog does not explain.

If both copies return together and only one has an added column, that column's values are unreadable: the rows move
into the new table, and `NAME_recovered` is empty. A table that cannot move gets two names for one store, and a drop of
either makes the other unusable.

## Cause

`plan_descriptors` (`src/server/recovery/catalog_plan.cc`) merges each returning history separately.

After the first merge, the second copy's descriptor is an ancestor of the serving one. `merge_registers`
(`src/catalog/history_merge.cc:80`) skips it, so no store move is planned.

## Fix

A descriptor records the stores and keyspaces that a merge has added to it. Every later returning copy is rewritten by those
records, also if the descriptor's shard does not return. A renamed table is found by its id. Copies that return together
first exchange their most advanced descriptors.

The same mistake fenced a second copy's further tables in a keyspace that both sides had created.

## Evidence

Before the fix, the promise was broken in every run, at least 2 for each symptom.
It held in the control: the table exists in the old image.
With the fix, the tests passed in 5 of 5 runs.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
