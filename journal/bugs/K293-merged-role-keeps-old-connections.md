# K293: After a merge, a dropped role's connection acts as its successor

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role`

## Symptom

The lost side drops a role and creates another of its name. The recovered side changes the old role. After the merge, the operator repeats
the new role's grant, as `docs/recovery.md` says. An open connection of the dropped role then reads that keyspace (P8.1, P8.4).

## Cause

`merge_roles` takes the returning password, but keeps the current `role_id`, by which connections notice a drop.

## Fix

The merged role takes the returning role's id. A further returning copy with that id is merged without a base, so its restrictions hold too.

## Evidence

It showed in 2 of 2 runs. Without the recovered side's change, the connection cannot read the row.
The test passes with the fix.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
