# K55: A read error on the disk id discards all replicas

- **State:** fixed
- **Found by:** a model tester of the node
- **Test:** `tests/regression/damage/test_read_errors.py`

## Symptom

Reads of `state/disk-id` failed for one second at start-up, and the node discarded and rebuilt all its replicas (P12.3).

## Cause

Every error counted as a missing file, so the node ran under the superseded disk id of its log. Other reads had the same
mistake:

- An unreadable clock ceiling became zero. After a cold start with wall clocks an hour behind, writes were refused.
- An unreadable mirror of a damaged `MANIFEST`, or `CHECKPOINTS` beside a damaged `FLUSHED`, made the node discard its
  disk.
- Three immediate failures made the manifest, a stamp, the cluster record or the list of damaged ranges count as
  damaged.

## Fix

`read_file` repeats a failing read for 5 seconds, the time after which a block of a table file counts as damaged too. If
the error lasts, and the node would lose its replicas or its disk by continuing, it exits with that error.

A ceiling that stays unreadable for 5 seconds counts as lost, as on a lost disk; otherwise one bad block would stop the
node for good. One that cannot be opened stops the start.

## Cost

Start-up takes 5 seconds longer for each small file with a bad block. No format or protocol changes, so it holds before
finalization.

## Evidence

All five cases of the test failed without the fix, and pass with it. The reproduction held in 3 of 3 runs.
