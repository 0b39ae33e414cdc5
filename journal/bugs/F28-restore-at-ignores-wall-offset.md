# F28: `restore --at` restores another instant after a step of the wall clocks

- **State:** partly fixed; a time that only release 0.6 has archived is still taken for a cluster time
- **Found by:** a tester (a model)
- **Test:** `WallClockStepTest`, `ArchiverTest.TimesOfForgottenEpochsAreRefused`, `ShardReportTest.TimesAreWallClockTimes`; `ArchiverTest.TimeWithoutArchivedWallOffsetIsExactOrRefused` has the expected failure

## Symptom

After NTP had corrected the nodes by 8 s, a restore to the end of a tenant's writes had 48 of 100 rows, and exited with 0.

## Cause

`--at` was compared with versions, which are on the cluster time. The times of backups and of `recover` were printed as cluster times too.

## Fix

A time that an operator types or reads is a wall clock time. All three convert with the timestamp epochs of the cluster record.

The first fix, [K951](K951-restore-takes-wall-time-for-cluster-time.md), took a repeated time for its last occurrence, and so could still restore another instant. It also got the
offsets in a reply field that nodes of release 0.6 lack. The archiver now reads the record, and the times around a step are refused as ambiguous. So that
a step of an hour does not make two hours unrestorable, the refusal names the candidates, and `--cluster-time` accepts one.

## Cost

Two reads of the record per round, from three nodes. Release 0.6 stored no offsets, so a time that only it has archived gets a warning.
