# K49: An old copy votes on a boot record from before a rollback

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_reupgrade.py::test_old_copy_does_not_vote_on_boot_record_from_before_rollback`

## Symptom

Files that were saved before a rollback to 0.3 were copied back, and `QUORUM` counted 100 of 400 rows (P7.1).

## Cause

Release 0.3 neither updates the boot record nor redeems the shutdown token, so both still vouched for the saved state.

## Fix

Neither counts while 0.3 can open the directory. Comparing inode change times would have kept the evidence, but misses the
rollback of a file system snapshot: after one, nothing on the machine shows that 0.3 has run. Removing the record at a
clean stop misses a kill.

## Cost

In formats 1 and 2, every restarted replica needs both peers, or `tidemark recover`. A restart beside a node that is down,
or beside an old or empty disk, therefore leaves their common shards without a quorum until then. Format 3 is unaffected.

## Evidence

The test failed without the fix and passes with it.
The reproduction held in 3 of 3 runs. No test covers the token.
