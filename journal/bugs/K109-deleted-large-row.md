# K109: After a very large row is deleted, scans of its table time out

- **State:** partly fixed
- **Found by:** a model tester of storage
- **Test:** `tests/regression/memory/test_deleted_large_row.py`, `CoveredFragmentTest.ScanSkipsDeletedElementsBesideNewerOnes`
- **Known issue:** After a row with many millions of collection elements is deleted, reads of its key and scans of its table time out until a background removal ends, if the row predates format 4 or has received many newer elements. That took two minutes for 10 million elements on an overloaded machine.

## Symptom

After the delete of a set of 10 million elements, both queries of the test get `ReadTimeout`, against PAGE.1.

## Cause

`CellScanner::scan_fragments` visits every fragment under the row tombstone within one read, and a page cannot end within a
row.

## Fix

From format 4 on, the owner fragment of a newly split row bounds the versions of each attribute's fragments. A read skips an
attribute whose bound is under a tombstone.

Older rows have no bounds, because release 0.4 would not maintain them, and newer elements raise a bound above the tombstone.
A read that passes 16,384 covered fragments therefore starts their removal on the writer thread. It uses range deletions, and
needs neither the purge horizon nor other replicas. Reads remain slow until it ends.

## Cost

Most splits of a row also rewrite its owner fragment. Format 4 gains the feature `fragment_version_bounds`.

## Evidence

The test with 10 million elements passes. With a row of a million from release 0.4 and a node down, the fastest read in a minute
took 169 ms without the fix, and under 50 ms with it. With 10 million, at a load average of 125 on 32 cores and beside retried
reads, the first read succeeded after 126 s. Why the removal was so much slower than a scan was not examined.

## Deterministic test

The unit test counts the fragments that a read visits. It replaces a cluster test that timed the first read.
