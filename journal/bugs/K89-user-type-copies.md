# K89: Each mention of a user type copies it

- **State:** fixed
- **Found by:** a model tester of limits
- **Test:** `tests/regression/memory/test_schema_memory.py::test_mentions_of_user_type_share_memory`, `tests/regression/memory/test_schema_memory.py::test_non_frozen_columns_share_their_user_type`, `tests/regression/memory/test_schema_memory.py::test_catalog_cache_counts_user_types_of_tables`

## Symptom

A `CREATE TABLE` of 8 KB took 1.5 GiB, and a table of 1,000 non-frozen columns took 0.9 GB on each node that used it (P13.1).

## Cause

Schema statements built a new `TypeResolver` for each mention, and each non-frozen column copied the field names.

## Fix

The definitions of a statement share a resolver, which caches each column type.

The same growth was possible with many tables of one column each. The catalog cache now counts the types that a table uses.
That alone changed nothing (332 MiB against 334), because the loops' pointer tables retained the evicted descriptors. They
now drop those after every 2 MiB of new ones.

## Cost

Fewer tables with large user types fit the catalog cache.

## Evidence

Without the fix the three tests passed 768, 768 and 334 MiB. With it they stayed below 75 MiB. The testers' scripts each held
in 3 of 3 runs.
