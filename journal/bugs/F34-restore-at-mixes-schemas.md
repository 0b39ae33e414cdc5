# F34: `restore --at` combines contradicting schemas of different times

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiveSchemaTest.OmitsTheDefinitionsThatReuseANameAfterTheTime`

## Symptom

After a name was used again following a `DROP TABLE`, a restored keyspace had two indexes of one name, or could not be restored as a whole.

## Cause

Each table has the last descriptor of its generation, and those are of different times.

## Fix

All those descriptors follow the time of the restore. If a later one reuses an index name or redefines a type of an earlier one, it gained that after the earlier one, and so after
the time. The restore omits that index, or that column or field and the ones after it.

Recording when each column and index was added would need new descriptor fields, and would not help the archives that exist.
