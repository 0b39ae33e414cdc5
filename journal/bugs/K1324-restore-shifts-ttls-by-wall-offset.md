# K1324: A restore shortens TTLs by the difference of two clusters' wall offsets

- **State:** partly fixed
- **Found by:** a tester (a model)
- **Test:** `tests/regression/backup/test_restore_across_wall_offsets.py`

## Symptom

The source's wall clocks had once been 300 s behind. In another cluster, a value with 239 s to live was missing, and one with 999 s had 699 s.

## Cause

Blocks hold expiry times in the source's cluster time, and the target compared them with its own.

## Fix

The manifest names the source cluster. For another cluster, the command adds the difference of the wall offsets to each expiry time if it is 250 ms or more, at the cost of compressing each block again.
The command rewrites the blocks because a node of release 0.6 would ignore a new request field. The source itself gets no shift, since its TTLs do not follow a step of its wall clocks.

An export of `tidemark recover` takes the offset from the last epoch in the node's cluster record.

## What remains

Backups and archives by release 0.6 have no wall offset, and nothing in them implies it. `test_values_of_an_old_backup_keep_their_ttls` is expected to fail.
