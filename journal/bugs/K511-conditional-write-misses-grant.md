# K511: A conditional write is refused just after `GRANT SELECT`

- **State:** fixed
- **Found by:** the `cql` simulation, seed 2071 with `--with truncate,drop,alter,roles,prepared,faults`
- **Test:** `simulation_cql_catalog_seeds` in `tests/simulation/CMakeLists.txt`

## Symptom

A conditional write that started 23 ms after the acknowledgement of the grant got `Unauthorized`, on a node with an outdated role (P11).

## Cause

A missing permission makes the node load the role again. That covered only `MODIFY`; the `SELECT` permission of a conditional write was compared with the cached role.

## Fix

`resolve_statement` authorizes both.
