# K492: An export fails if `manifest.json` or the cluster record is damaged

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/recovery/test_export_with_damaged_small_file.py`

## Symptom

The manual says that `--export` works on any stopped node. With one changed byte in `manifest.json` or `state/cluster-record`, or
without `state/`, it exits with status 1, also with `--admin`. The error names a path in the export's deleted `scratch/` directory, and no remedy.
The same directory is exported without the damage.

A member can be started first, to repair the file. Whether that works for a removed node, or one whose addition is lost, was not tested.

## Cause

From the code: `ScratchNode::open_directory` opens the copy without the repairs of `StartupPlanner`.

## Fix

The scratch copy gets a new manifest. The replay needs only the node's region from the cluster record, and takes it from a checkpoint or from `--admin` instead.
A node without a record and without a checkpoint therefore needs `--admin`, and the error says so.
