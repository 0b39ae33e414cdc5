# K312: `restore` counts a large row several times

- **State:** fixed
- **Found by:** a model tester, as a lead that a model developer reproduced
- **Test:** `tests/regression/backup/test_restored_row_count.py`

## Symptom

`restore` reported 9 rows for a backup of one row of 5 MB. The data was correct.

## Cause

A backup stores a large row in pieces, possibly in several blocks. `BlockDecoder` counts each piece.

## Fix

A node counts adjacent pieces with one key once, and returns hashes of the first and last counted key. The command subtracts a row that
continues the previous block. For a node of release 0.5, it limits the count to the block's stored one, which includes expired rows.

## Evidence

Both tests failed without the fix, and pass with it.
