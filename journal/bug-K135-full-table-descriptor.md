# K135: TRUNCATE never finishes on a table with a full descriptor

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_full_table_descriptor.py::test_table_with_full_descriptor_is_readable_after_truncate`
- **Known issue:** `TRUNCATE` of a table whose definition is within 2 bytes of the 1 MiB limit does not finish, and the table refuses reads and writes. Keep definitions below that size.

## Symptom

`TRUNCATE` answers that it will finish in the background. After 15 s, reads still get "still being truncated". That breaks
P3.6 and CQL.2.

## Cause

The last step, in `finish_table_operation`, adds `is_truncation` to the descriptor. The register refuses the result for its
size, after the old store has been fenced.

## Evidence

The test failed in 3 of 3 runs, and passed with a descriptor that is 10 bytes smaller.
