# K79: A merge after schema changes erases rows and undoes role changes

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_forked_catalogs.py`, `simulate --scenario schema_accident`

## Symptom

After a merge, a lost `TRUNCATE` erased all later rows, a table or keyspace that both sides had created lost the rows of one
side or vanished, two added columns became one, and a replaced password and a revoked grant worked again (RECOVER.3, P8.4).

## Cause

The merge treated descriptors and fences as plain rows. A descriptor's version is its revision, a fence has none, and both
sides used the same revisions, generations and column ids.

## Fix

`recover` reads the descriptors, fences and floors of every copy, including unapplied entries, and merges the two histories
before it applies a plan. Update ids show whether one side's descriptor includes the other's. Each kept copy logs the result
atomically with its new generation, under a revision above both sides.

The side that has been serving keeps its stores, so clients never wait for a copy. The returning copy is rewritten instead:
it loses the fences of stores that are in use, and moves its rows into them. A table that cannot be moved gets another name.

In format 4, an added column's id is a hash of its definition. Ids that jump at a recovery were rejected: an application that
repeats its `ADD` would get two columns of one name.

Writing the descriptors ahead of the plan was rejected too: after an interruption, they would override those of a node that
returns normally.

The simulation found two mistakes in the first version. It took the returning side's grants unless a revocation had been
timed, and so restored revoked ones. And after an interrupted merge it took the copies that had missed the plan for the
returning ones.

Stored values identify a type's fields by index, so merging different fields needs every value rewritten. That was not
attempted; the command stops and names the type. A type that no returning table uses gets the fields of both sides.

Removing a fence used to undo its `TRUNCATE` or `DROP`. The other copies now first get a tombstone for each cell that precedes the
statement, as in [K20](K20-merge-restores-deleted-rows.md). If its time is unknown or follows the recovery, the command stops. A dropped table
that has stayed in use remains, with its later rows.

A re-created keyspace is merged by its [base](K211-merge-after-long-history.md), so the simulation permits no refusal.

## Cost

Up to 4 more bytes for each cell of a column that is added in format 4. Release 0.4 refuses a backup with such a column.
Everything else holds before finalization, but needs this release on every running node. The command holds all descriptors in
memory. A statement that changes a descriptor between its last survey and the plan is lost if the merge also rewrites that
descriptor.

## Evidence

The five tests of the symptoms failed before the fix, and pass with it. `test_type_fields_added_on_both_sides_are_merged` is
expected to fail.
The original reproductions held in 3 of 3 runs. 10,000 seeds of the new scenario passed.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md). A copy with a lost change stays frozen until it is exported, so no
object has to be dropped first.
