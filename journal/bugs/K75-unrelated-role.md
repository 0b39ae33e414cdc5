# K75: A restore grants a keyspace to an unrelated role without a password

- **State:** fixed
- **Found by:** a model tester of backup
- **Test:** `tests/regression/backup/test_restored_roles.py::test_unrelated_role_without_password_gets_no_grant`

## Symptom

A new role with the name of a backed-up one received its grants if neither had a password (BACKUP.13).

## Cause

Two empty password hashes counted as proof of identity.

## Fix

Empty hashes prove nothing. That alone would deny a restored role the grants of a second restore, so a restored role
stores the backed-up role's id.

## Cost

The field `RoleDescriptor.original_role_id`, which earlier releases preserve and ignore. A role without a password that
release 0.4 restored gets a warning instead of further grants.

## Evidence

The test failed without the fix and passes with it. The reproduction held in 3 of 3 runs.
