# K20: A merge restores deleted rows

- **State:** fixed
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/recovery/test_merge_of_rows.py`, `simulate --scenario accident`

## Symptom

Rows were deleted and their tombstones purged. A recovery continued from an older image, and the rows stayed after the
current copy was merged (RECOVER.3).

## Cause

The merge is a union. A record that the newer copy lacks, and that is older than its purge horizon, is not treated as
deleted.

## Fix

Each copy stores its purge horizon. Before a merge, `recover` compares two copies if one may have purged tombstones that the other
never received. A cell that the purged copy lacks gets a tombstone of its own version, if that copy provably had received it:

- One recovery separates the copies, and continued from entries that the fenced copy holds too.
- The cell's version precedes that recovery, and every period that a recovery has left out of the purged copy.
- The cell was not imported, and no merge has moved rows of its table. Both add cells with old versions.

Any other such cell stops the command before it changes a copy. That remainder cannot be decided: a copy that missed a write and
then purged a delete of its key equals one that only missed the write.

Partitions with damage are not compared, because damage removes cells too. Earlier releases store no horizon, so it is estimated
from the closed timestamp, except while a peer is fenced.

## Cost

Such a merge reads the older copy twice, and passes its keys and versions through the command. Three optional fields in a
checkpoint, which earlier releases drop.

## Evidence

`test_merge_with_old_copy_keeps_purged_rows_deleted` failed before the fix, and passes with it.
`test_merge_stops_if_absent_rows_may_be_deleted` shows the refusal.
`test_accepted_merge_separates_deleted_rows_from_missed_ones` is expected to fail.

## Since release 0.6

The comparison and `--accept-undeleted-rows` are gone. Copies are [merged](../forked-catalogs.md) only if each has applied everything below the
other's purge horizon, and the returning one has no damage. A checkpoint without a horizon counts with its closed timestamp. Any other copy is
exported, so the undecidable case gets no answer instead of a wrong one.
