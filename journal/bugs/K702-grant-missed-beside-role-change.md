# K702: A statement misses a grant while its role changes again

- **State:** fixed
- **Found by:** the `cql` simulation
- **Test:** `RoleChangeTest.StatementUsesAGrantWhileTheRoleChangesAgain` in `tests/unit/cql/role_change_test.cc`

## Symptom

A `QUORUM` read that starts 0.1 s after its `GRANT` has returned gets `Unauthorized`, which breaks P11. A `REVOKE` on another keyspace is running.

## Cause

The node had missed the grant, and found it by a strong read. The last check of the compilation looked for that revision in the cache, where the
`REVOKE` had invalidated it, and took the miss for a refusal.

## Fix

That check reads the role strongly before it refuses, as all others do.
