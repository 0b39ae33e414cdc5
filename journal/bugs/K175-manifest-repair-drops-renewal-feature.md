# K175: After the repair of its manifest, an old copy votes on release 0.3

- **State:** fixed
- **Found by:** a model tester of upgrades
- **Test:** `tests/upgrade/test_old_formats.py`

## Symptom

A node ran on an old copy while another was down. One bit of its manifest flipped, and the next start restored the file.
`upgrade status` then offered a rollback. After it, `QUORUM` counted 0 of 100 acknowledged rows (P7.1, P5.2, P4.1).

## Cause

Since the fix of K48, the log takes the renewed disk id, so only the manifest's feature `disk_renewal` keeps 0.3 from using the
outdated replicas. A restored manifest lacks that feature, and a start adds it only if the log still has the previous id.

## Fix

Before format 3, a manifest that replaces a damaged one gets the feature if `state/` records any renewal
(`DirectoryLayout::write_manifest`). That covers the repairs at the start and at the exit. A running node removes the feature once
it has no outdated replica.

## Cost

If the renewal had finished and the manifest is repaired at the exit, older releases refuse the directory until 0.5 has run once more.

## Evidence

Without the fix, the test counts 0 rows after either repair. It passes with the fix.

## Release 0.6

It [runs only beside 0.5, in format 4](../one-previous-release.md), and no longer writes the feature.
