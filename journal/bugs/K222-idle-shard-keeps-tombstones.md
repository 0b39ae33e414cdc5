# K222: An idle shard may never purge its last tombstones

- **State:** fixed
- **Found by:** a cluster test, once writes had become slower
- **Test:** `tests/fault/test_tombstone_purge.py::test_deleted_rows_stay_deleted_after_the_purge`

## Symptom

The test waited 180 s for the purge. Its filler writes no longer reached every shard in that time.

## Cause

An idle shard's closed timestamp stopped 2 to 12 s after its last write, but the store rounds purge times up to 10 s.

## Fix

The origin closes one further step.

## Cost

One more entry per stream after a shard's last write.

## Evidence

Before the fix, the test failed once, and three of four further runs were stopped after 170 s. It passes with the fix.
