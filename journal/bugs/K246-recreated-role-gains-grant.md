# K246: A merge gives a re-created role the later grants of its predecessor

- **State:** fixed
- **Found by:** a model tester of the operator's tools
- **Test:** `tests/regression/recovery/test_forked_catalogs.py::test_frozen_copy_changes_no_role`

## Symptom

The lost side dropped a role and created another of its name. The recovered side granted the old role a permission. After the merge,
the new role's password had that permission.

## Cause

`merge_roles` compared the current role's id with that of the base, but not with the returning one.

## Fix

If those ids differ, the role keeps only the permissions that both sides have.

## Evidence

The test failed without the fix, and passes with it.

## Since release 0.6

[Forked catalogs are no longer merged](../forked-catalogs.md), so this code is gone. The copy stays frozen until it is exported.
