# K788: thousands of indexes exceed the memory limit, and are built slowly

- **State:** fixed
- **Found by:** an independent check of the memory limit, before any release had indexes
- **Test:** `SecondaryIndexTest.IndexesOfEmptyTablesAreBuiltTogether`, `SecondaryIndexTest.IndexBeyondTheLimitIsScanned`

## Symptom

On three nodes with a limit of 256 MiB, 3,580 indexes of empty tables took 372 MiB. The first table had 17 of 256 shards built after 100 s.

## Cause

Each index had a pass object for each shard, outside every budget, and a loop ran one step at a time: about 400 per second.

## Fix

A pass is created at its first step, and up to 128 start together with a short step. By itself that built 3,000 indexes in about 100 s, at 208 MiB.
A node also keeps entries only for as many indexes as a quarter of its store's memory describes. It scans for the others.
