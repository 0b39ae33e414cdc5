# K135: TRUNCATE never finishes on a table with a full descriptor

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/tables/test_full_table_descriptor.py::test_table_with_full_descriptor_is_readable_after_truncate`

## Symptom

`TRUNCATE` answers that it will finish in the background. After 15 s, reads still get "still being truncated". That breaks
P3.6 and CQL.2.

## Cause

The last step, in `finish_table_operation`, adds `is_truncation` to the descriptor. The register refuses the result for its
size, after the old store has been fenced.

## Fix

The limit of 1 MiB now applies to statements that grow a definition. The register takes 16 KiB more, so the later steps of an operation
fit, also for existing descriptors. Older releases read such a value, but cannot change it unless that shrinks it below 1 MiB.

## Evidence

The test failed in 3 of 3 runs, and passed with a descriptor that is 10 bytes smaller.
It passes with the fix.
