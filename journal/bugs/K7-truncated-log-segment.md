# K7: A truncated log segment discards the disk

- **State:** fixed
- **Found by:** the second audit of release 0.4
- **Test:** `tests/regression/damage/test_truncated_logs.py`, `SegmentedLogTest.DetectsEveryMissingOrTruncatedSegment`

## Symptom

Two nodes lost 4 KiB of zeros from their last log segments, and moved their disks to `lost/`. `recover` continued from the
third, without 20 acknowledged rows. That breaks P12.1 and P12.4.

## Cause

`scan_log` returned `DataLoss` for any short or missing segment.

## Fix

A short or missing segment of the log or the journal is extended with zeros. Lost padding is no damage, and lost records are
an ordinary gap. The last segment has lost nothing if a whole block without a header follows its records. Otherwise the log
ends at that segment's capacity, with an unindexed gap, so two such replicas wait for `recover`.

An [earlier attempt](../audit-0.4.md) did that much, and forked streams. The probable reason: the raised end made the log
contain every disk mark, so a replica that had lost its tail was trusted. The boots now end at the last intact record. The
marks expose the disk as an old copy, which is kept, usable by `recover`, and rebuilt.

A disk with both control files damaged still moves to `lost/` without asking the peers. It cannot be opened, and nothing
deletes it before a rebuild.

## Cost

No format change. The `replication` scenario now reaches the log repair, which before format 3 forks a stream on purpose
(seed 231200136). Its fork check is therefore omitted in runs that corrupt a log in such a format.

## Evidence

The padding test failed before the fix. 20,000 `replication` seeds ran on a build that turned most disk faults into
truncations and deletions of segments, and had neither the deliberate fork nor its exemption. No stream forked. Five seeds
failed otherwise; see K167, K171 and K16.
