# K238: A node that has missed a GRANT denies an existing table at QUORUM

- **State:** open, not reached
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/test_listing_with_stale_role.py`
- **Known issue:** On a node that is cut off while a role is granted a keyspace, `DESCRIBE` and `system_schema` tell that role, even at `QUORUM`, that the keyspace and its tables do not exist. Ask another node.

## Symptom

After `GRANT` has returned, the cut-off node answers the tenant's `DESCRIBE TABLE` with "Keyspace not found", and
`system_schema.tables` at `QUORUM` with no rows (P3.7, P11.1). The fix of [K46](bug-K46-describe-without-quorum.md) covers only the keyspaces
that the cached role can see.

## Cause

`SchemaReader::find_candidates` (`src/cql/schema/catalog_reader.cc`) takes the keyspaces from the grants of the connection's cached
role, so it reads nothing. `execute_operation` skips `confirm_role` for `DESCRIBE`, and `SystemRowProvider` never calls it.

## Evidence

The test failed in 3 of 3 runs. Without the partition, it passed in 2 of 2.
