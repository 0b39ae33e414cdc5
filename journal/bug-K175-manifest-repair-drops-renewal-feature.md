# K175: After the repair of its manifest, an old copy votes on release 0.3

- **State:** open, not reached
- **Found by:** a model tester of upgrades
- **Test:** `tests/regression/test_lost_renewal_feature.py`
- **Known issue:** In formats 1 and 2, if the manifest of an old disk copy is damaged before its rebuild, a rollback to 0.3 lets that copy vote, and reads miss acknowledged rows. Roll back only while all replicas vote.

## Symptom

A node ran on an old copy while another was down. One bit of its manifest flipped, and the next start restored the file.
`upgrade status` then offered a rollback. After it, `QUORUM` counted 0 of 100 acknowledged rows (P7.1, P5.2, P4.1).

## Cause

Since the fix of K48, the log takes the renewed disk id, so only the manifest's feature `disk_renewal` keeps 0.3 from using the
outdated replicas. A restored manifest lacks that feature, and a start adds it only if the log still has the previous id.

## Evidence

The test failed in 3 of 3 runs. Without the flipped bit, it passed in 3 of 3.
