# K120: `inspect` passes a directory that start-up discards

- **State:** open, not reached
- **Found by:** a model tester of recovery
- **Test:** `tests/regression/test_inspect_of_damaged_manifest.py`
- **Known issue:** `inspect` exits with 0 although both copies of the row store's `MANIFEST` are damaged, and the node then moves the disk to `lost/`.

## Symptom

`inspect --verify-log` exited with 0, and the next start moved the disk to `lost/` (OPS.9).

## Cause

It read only `CURRENT`, not the `MANIFEST`.
