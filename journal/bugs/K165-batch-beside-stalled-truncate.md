# K165: A stalled TRUNCATE erases part of a later logged batch

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_batch_beside_stalled_truncate.py::test_stalled_truncate_keeps_later_logged_batch`

## Symptom

A logged batch for two tables starts 2.5 s after a `TRUNCATE` whose coordinator is paused, and is acknowledged. Only the other
table has its row. That breaks P9.1 and BATCH.2.

## Cause

A batch meets the write block's floor only in its first step. `BatchWriter::commit_batch` writes the parts without guards, and
the truncation's search for later writes does not see intents.

## Fix

A batch's parts now carry their guards. If one is refused, all are written without guards, and the answer depends on the outcome of the
change. A conditional write that took over 500 ms checks its guards again by a strong read, and a slow removal waits that long before it
looks for later writes. So a write is either found, which cancels the removal, or answered with `WriteTimeout`.

## Evidence

The test failed in 3 of 3 runs, and passed with an unlogged batch.
It passes with the fix. `SerialClientTest.SlowWriteIsNotAcknowledgedAfterAWriteBlock` covers conditional writes, and failed with the second check disabled.
