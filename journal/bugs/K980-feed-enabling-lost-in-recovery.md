# K980: A window lacks changes after a recovery has lost the enabling of its feed

- **State:** fixed, and then [reverted with its feature](../reverted-features.md)
- **Found by:** a tester who aimed at the change feed
- **Test:** `tests/fault/test_archive_faults.py::test_recovery_ends_the_series`

## Symptom

`recover` loses the `ALTER TABLE` that enabled `cdc`. After a second one, a consumer's old window succeeds without the writes between the recovery and that statement.

## Cause

The surviving descriptor had never had a feed, so the second enabling counted as the first, before which windows are merely empty.

## Fix

A recovery that may have lost changes of a descriptor marks it as having had a feed.

## Cost

After such a recovery, a consumer of a new feed on an old table must begin at the enabling.
