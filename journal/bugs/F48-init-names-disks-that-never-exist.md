# F48: A new cluster never serves if two founders could not open their directories at `init`

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `test_init_founds_nothing_until_every_member_has_its_own_directory` and `test_cluster_serves_if_founders_crash_before_they_open_their_directories` in `tests/integration/test_init.py`

## Symptom

Three nodes shared one `data_directory`. Two exited after `init`, and after the correction all shards stayed `joining`. A crash of two founders just after `init` did the same.

## Cause

The founding disk ids existed only in memory until a node had the record, and a shard needs two founding disks.

## Fix

`init` has two phases: every founder first creates and locks its directory and stores a new disk id there, and only then is the cluster founded. A waiting node keeps the lock of an existing directory.
See [founding](../founding.md#reserving-the-disks).

## Cost

One more round of requests in `init`. A failed `init` can leave a directory with one marker file. Founders that run release 0.6 keep the fault.
