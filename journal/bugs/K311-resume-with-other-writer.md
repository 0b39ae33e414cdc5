# K311: `backup --resume --on-nodes` reports a damaged backup

- **State:** fixed
- **Found by:** a model tester, as a lead that a model developer reproduced
- **Test:** `tests/regression/backup/test_resume_with_other_writer.py`

## Symptom

A run with `--on-nodes` was killed between moving a shard's rows and its index. A run without the option was killed while it wrote that shard.
`--resume --on-nodes` then failed with "the backup is damaged".

## Cause

A node writes each file once per snapshot. The second run had replaced the moved file, so it no longer matched the node's description.

## Fix

The command then downloads that shard itself.

## Evidence

The test failed before the fix, and passes with it.
