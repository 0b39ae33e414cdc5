# F53: Writes of indexed collections fail other tenants' writes

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `AmplifiedWriteTest.EachIndexEntryOfAWriteCounts`, `SecondaryIndexTest.FullStoreDefersOnlyTheEntriesOfAmplifiedWrites`

## Symptom

Beside inserts of maps with 5,000 entries, three indexes and keys of 400 bytes, 16 to 30% of another tenant's writes failed.

## Cause

Admission and pacing counted the request's 80 KB, but each replica stored 8 MB of entries. The store then refused all tables.

## Fix

The coordinator counts an estimate of the entries as the write's size. With only that, 2 of 1,587 writes still failed, in the first burst.
So a store that is nearly overloaded also [leaves such a write's entries to a backfill of its rows](../tenant-shares.md#index-entries). None of 1,916 failed then.

## Cost

Until that backfill ends, look-ups scan the shard. Beyond 64 such rows, the shard's whole index is built again.
