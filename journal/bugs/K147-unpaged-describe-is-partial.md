# K147: DESCRIBE SCHEMA without paging returns part of the schema

- **State:** fixed
- **Found by:** a model tester of clients and connectors
- **Test:** `tests/regression/cql/test_schema_listings.py::test_describe_schema_lists_all_tables`

## Symptom

Of 16 keyspaces with one wide table each, the response to a `DESCRIBE SCHEMA` without a page size holds 10, and no
error. It carries a paging state that the client did not ask for, so only clients that follow it anyway get the rest.
This breaks CQL.1.

## Cause

`SchemaReader` (`cql/schema/catalog_reader.cc`, `limit_page`) ends a page at `kTargetPageBytes` whatever the page size,
and `finish_page` (`cql/schema/describe.cc:90`) sends it. Role listings return an error in this case.

## Fix

Without a page size, `DESCRIBE` reads on to the end. Above 4 MiB it fails with an error that asks for paging.

## Evidence

The test failed in 3 of 3 runs. The control, with a page size, passed each time.
