# K1542: Queries of all shards take nodes past their memory limit, and fail other tenants

- **State:** fixed
- **Found by:** a developer (a model), with a heavy tenant beside a light one
- **Test:** `AdmissionControlTest.EachParallelReadOfAQueryCounts`

## Symptom

With 500 index look-ups at `QUORUM` in flight on each node, nodes with a limit of 256 MiB reached 288 to 351 MiB. Every look-up failed, and 28 of 3,667 requests of another tenant.

## Cause

A query counted as one small request, although it had up to 256 reads in flight, of about 1 KiB each.

## Fix

Each parallel read beyond the eighth counts 1 KiB. A query without that memory reads eight sources at a time, and later ones wait in their queue.
All 6,361 look-ups and 3,090 other requests then succeeded, at 72 MiB.

## Cost

About 35 such queries run at once on a node of 256 MiB, and 320 by default.
