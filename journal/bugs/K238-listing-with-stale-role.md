# K238: A node that has missed a GRANT denies an existing table at QUORUM

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/tenant_isolation/test_listing_with_stale_role.py`

## Symptom

After `GRANT` has returned, the cut-off node answers the tenant's `DESCRIBE TABLE` with "Keyspace not found", and
`system_schema.tables` at `QUORUM` with no rows (P3.7, P11.1). The fix of [K46](K46-describe-without-quorum.md) covers only the keyspaces
that the cached role can see.

## Cause

`SchemaReader::find_candidates` (`src/cql/schema/catalog_reader.cc`) takes the keyspaces from the grants of the connection's cached
role, so it reads nothing. `execute_operation` skips `confirm_role` for `DESCRIBE`, and `SystemRowProvider` never calls it.

## Evidence

The test failed in 3 of 3 runs. Without the partition, it passed in 2 of 2.

## Fix

A strong schema listing first reads the role strongly. `confirm_role` would not suffice, because it may miss a `GRANT`. The test passes with the fix.

## Cost

One more WAN round trip per page of `DESCRIBE`, and of `system_schema` above `ONE` and `LOCAL_ONE`, for roles of the catalog.
