# K278: A partition during a TRUNCATE stops local reads of its table

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_cut_off_region_during_truncate.py`, and `CutOffRegionTest` in `tests/unit/catalog/cache_test.cc`

## Symptom

A region is cut off 0.2 to 1.2 s after a `TRUNCATE` starts in another one. Every `LOCAL_ONE` read of the table in that region then gets
`Unavailable`: "too few replicas of the catalog shard are reachable". Other tables stay readable. That breaks P5.3.

## Cause

`DescriptorLoader::finish_table_read` repeats the read strongly if the local descriptor has a write block or the state `TRUNCATING`.
The write pause of [K6](K6-stalled-schema-statement.md) marks the cached descriptor as superseded at the statement's start, so
every node now needs that read.

## Fix

If that strong read fails, a `SELECT` uses the local descriptor without caching it. A blocked store is current until its fence, which
refuses the read. A decided truncation is final, so the read goes to the next generation. Writes still need the outcome. Doing so without
trying the strong read would let a `QUORUM` read return old rows after another node had returned none.

## Evidence

6 of 6 tables were unreadable for the 15 s of the test, and one of one in a cluster of six nodes. None was if the partition followed
the answers. On release 0.4, 1 of 6 was unreadable.

## Failed attempt

Undoing the write pause (`8d8f805`) did not end this. The pause was restored, because a running `TRUNCATE` then erased acknowledged inserts:
50 among 607,000 recorded requests, five of them without a fault.
