# K601: A node that has missed a grant denies a conditional write

- **State:** fixed
- **Found by:** a fresh seed of the `cql` simulation
- **Test:** `tests/regression/tenant_isolation/test_conditional_write_after_grant.py`

## Symptom

Node 2 is cut off while `GRANT SELECT` succeeds. It then answers the role's `UPDATE ... IF` with `Unauthorized`, which drivers do not retry (P11).
A `SELECT` on the same connection gets `Unavailable`, as the write should.

## Cause

The cached role suffices to resolve the table, so nothing reloads it. `finish_compilation` (`cql/session/statement_store.cc`) then finds that
`SELECT` is missing, and denies the statement from the cache, without a strong read.

## Fix

The fix of K511, which is the same bug.
