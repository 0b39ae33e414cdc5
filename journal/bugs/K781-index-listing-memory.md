# K781: listings of indexes reserve no memory

- **State:** fixed
- **Found by:** an independent check of the memory limit, before any release had indexes
- **Test:** `tests/fault/test_statement_memory.py`, `test_concurrent_schema_listings_keep_the_limit`

## Symptom

1,000 concurrent reads of `system_schema.indexes` over 30 wide tables took 215 of 256 MiB, and at least 98% timed out. The same burst on
`system_schema.tables` took 85 MiB without a timeout.

## Cause

The session had its own list of the system tables that read the catalog. `system_schema.indexes` had been empty, and was not on it.

## Fix

The session asks the provider of the rows, so there is one list. Both index statements reserve a page as well.
