# F32: A change of the retention discards the history since the last round

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ArchiverTest.AnotherRetentionContinuesTheSeries`, `RetentionEndTest`, `ArchiverTest.DropWithoutNoticeAfterTheHistoryHasEndedIsAGap`

## Symptom

After a wrong `TRUNCATE`, an operator raised the retention and ran `archive --once`. It exited with 0, and the time before the `TRUNCATE` was outside the archive.

## Cause

The descriptor only counted the changes. The archiver could not tell whether the history had been off in between, so it ended the series at its last round, and reported no gap.

## Fix

The descriptor records the time and the value of the last eight changes. A series continues across a change unless that disabled the history or let entries expire. It then reaches to
10 s before the change, the age of a late write. Every end is reported as a gap, except a drop and a history that was disabled and is archived up to then.

The field needs no format. A change that release 0.6 has made has no record: as the last one, its value is the current one, and otherwise it counts as a gap.

The series is not extended if a table has ended since without a notice, because its last columns are unknown.
