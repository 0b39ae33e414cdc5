# K703: A connection's first request after a role change names the old revision

- **State:** fixed
- **Found by:** the `cql` simulation
- **Test:** `RoleChangeTest.FirstRequestAfterAChangeNamesTheNewRevision` in `tests/unit/cql/role_change_test.cc`

## Symptom

At round trips of 250 ms, an uncontended conditional write gets `Overloaded` after 2.6 s. Its role had changed 1.4 s earlier.

## Cause

The request recorded its connection's revision of the role on arrival, and only then loaded the new one. The replicas refused it, and the
strong reads of a new plan outlasted the write's lifetime.

## Fix

The request records the revision once the role is current.
