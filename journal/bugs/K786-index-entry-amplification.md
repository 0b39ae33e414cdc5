# K786: one write makes hundreds of megabytes of index entries

- **State:** fixed
- **Found by:** an independent check of the memory limit, before the entries were merged
- **Test:** `SecondaryIndexTest.RowWithALongKeyMakesItsShardScan`, `SecondaryIndexTest.EntriesOfALargeWriteAreAddedInTheBackground`

## Symptom

One `INSERT` of 133 KB, with a partition key of 60,000 bytes and 12,000 elements of an indexed set, took nodes with a limit of 256 MiB to
1,909 MiB. They answered nobody for 45 s.

## Cause

Each entry repeats its row's key, and nothing bounded the product of elements and key size.

## Fix

A replica gives up the index in that shard, and scans, if a row's key exceeds 512 bytes or if one mutation or chunk needs entries beyond a
sixteenth of the store's memory. It stores that fact with the write, and tries a backfill a second later, whose steps are bounded.

Not chosen: a limit at the coordinator. It would not cover snapshots, restores, existing rows, or writes that were planned before `CREATE INDEX`.
