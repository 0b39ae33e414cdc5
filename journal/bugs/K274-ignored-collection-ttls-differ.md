# K274: With `--ignore-collection-ttls`, an import reports equal rows as different

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/imports/test_import_without_collection_ttls.py`

## Symptom

A source before Cassandra 5 needs this option. If the application writes a collection with a TTL to both sides, also
through `default_time_to_live`, `import copy` exits with 1: "a row has other values or TTLs". Its advice to write the
rows to both sides cannot help. The import does not end although the rows agree (IMPORT.3), and real differences are
hidden among the false ones.

## Cause

With the option, `SourceTable` (`src/cli/import/source_table.cc`) gives the source's elements no expiry.
`are_same_cells` (`import_row.cc`) still compares that with the expiry of the target's live elements.

## Fix

With the option, the comparison and the alignment of lists ignore the expiry of elements, so a difference in only that is not reported. The test failed without the fix, and passes with it.

## Evidence

The test failed in 2 of 2 runs, and passed without the TTL. It also showed with Cassandra 5 as the source and a default
TTL.
