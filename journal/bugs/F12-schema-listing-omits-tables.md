# F12: `system_schema` omits tables without an error

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `CatalogReaderTest.PagesListEveryTableInAnyOrderOfTheCatalogsReplies`

## Symptom

With keyspaces of 1,400 and 1,900 tables, `system_schema.tables` and the drivers' metadata lacked 194 tables in most listings.

## Cause

Keyspaces are listed in parallel. The size limit ended the page at table X of one keyspace while that keyspace's next catalog page was in flight. Those
tables were appended behind the gap, and trimming them moved the end of the page forward, past the discarded tables.

## Fix

A table at or after the end of the page is discarded on arrival, so the end only moves back. `DESCRIBE` uses the same reader.
The first version of the test passed without the fix, because the fake catalog answered in order. It now adds jitter.

## Cost

None.
