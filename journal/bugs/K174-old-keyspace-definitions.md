# K174: Cached tables retain old definitions of their keyspace

- **State:** fixed
- **Found by:** a reading of the catalog cache during the fix of K90
- **Test:** `tests/regression/memory/test_schema_memory.py::test_cached_tables_release_old_keyspace_definitions`

## Symptom

In a keyspace with a user type of 0.9 MB, a tenant alternated 160 times between reading a new table and creating a type. The
node reached 207 MiB at a limit of 160 (P13.1).

## Cause

Each cached table held the keyspace revision of its time. The cache stopped counting a revision when it was replaced, but
kept the tables that held it.

## Fix

Whenever the cache has erased half of its capacity, it replaces the tables whose keyspace is superseded with markers of their
revisions. Such tables were already never served.

The loops' pointer tables hold the same tables, so their sweep also counts the size of each table's keyspace.

## Evidence

The test failed without the fix, and passes with it.
