# K275: An import omits rows with a null clustering column and reports "0 differ"

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/differential/test_migration.py::test_successful_copy_omits_no_row_with_null_clustering_column`

## Symptom

A `COMPACT STORAGE` table of Cassandra accepts rows without their last clustering columns. Tidemark refuses that clause,
so the operator creates the table without it, and `import begin` accepts both schemas. Of 10 rows, `import copy` copies
5, prints "Compared 5 rows of 1 tables: 0 differ. The import has ended." and exits with 0. IMPORT.3 says that it
compares all rows.

## Cause

`encode_key` (`src/cli/import/source_table.cc`) takes any null clustering value for a partition with only static cells,
and `append_rows` then skips the row's regular cells. The comparison reads the source through the same code. Only a null
first clustering column denotes a static row.

## Fix

`check_key` fails the copy and the comparison, and names the table, token and column. The operator must give such rows complete keys. The test failed without the fix, and passes with it.

## Evidence

It showed in 2 of 2 runs with Cassandra 5. With complete clustering keys, both runs copied every row.
