# K165: A stalled TRUNCATE erases part of a later logged batch

- **State:** open, not reached
- **Found by:** a model tester of the core
- **Test:** `tests/regression/test_batch_beside_stalled_truncate.py::test_stalled_truncate_keeps_later_logged_batch`
- **Known issue:** A `TRUNCATE` that stalls for seconds can erase its table's part of a logged batch that is in flight when it resumes, although the batch is acknowledged. Wait for its answer before writing.

## Symptom

A logged batch for two tables starts 2.5 s after a `TRUNCATE` whose coordinator is paused, and is acknowledged. Only the other
table has its row. That breaks P9.1 and BATCH.2.

## Cause

A batch meets the write block's floor only in its first step. `BatchWriter::commit_batch` writes the parts without guards, and
the truncation's search for later writes does not see intents.

## Evidence

The test failed in 3 of 3 runs, and passed with an unlogged batch.
