# K172: In formats 1 and 2, a process restart beside a failed node stops writes

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/upgrade/test_unfinalized_availability.py::test_process_restart_needs_one_peer`

## Symptom

All nodes ran 0.5 in format 2. One was down or had an empty disk, and the process of a second restarted. All 256 shards
refused writes although two intact replicas ran (P7.2). After a lost disk, only `recover` ends that. Release 0.4 continues.

## Cause

The fix of K49 ignores the boot record and the shutdown token whenever 0.3 can open the directory, even if it has not run.

## Why no fix is possible

Release 0.3 writes nothing outside its data directory. If it runs on a copy of that directory, or the file system is rolled back
afterwards, the next start finds the same files and the same boot record as after a plain restart. The one running peer cannot tell
either, if it was down or cut off meanwhile. Voting would then serve stale `QUORUM` reads (P7.1), so the replica waits.

Storing the inode and change time of `rows/CURRENT` in the boot record was considered, and not implemented. It exposes a restore into
the same directory, but not a run of 0.3 on a copy.

## Evidence

Both cases of the test fail on 0.5, and pass on 0.4 in the same format.

The control on the binary of 0.4 failed in one of three later full runs, for a reason that was not traced. It is no longer part
of the test.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), which no release without a boot record can open.
