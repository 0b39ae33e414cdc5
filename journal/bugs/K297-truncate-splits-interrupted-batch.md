# K297: A stalled TRUNCATE erases part of a later logged batch whose coordinator fails

- **State:** fixed
- **Found by:** a model tester of the core
- **Test:** `tests/regression/truncation/test_interrupted_batch_beside_truncate.py`, and `FencedPartTest` in `tests/unit/batch/batch_writer_test.cc`

## Symptom

Node 2 is cut off and receives a `TRUNCATE`. After 2 s, node 0 receives a logged batch for that table and another one, and is killed.
After the heal, only the other table has the batch's row. That breaks BATCH.2 and P9.1.

## Cause

The truncation's search for later writes does not see intents. The fix of [K165](K165-batch-beside-stalled-truncate.md) relies on the
coordinator, which writes the parts at once. Here `BatchWriter::recover_batch` writes them after the fence, which drops one part.

## Fix

If some of a batch's stores are fenced and others are not, `BatchWriter::commit_batch` asks `SuccessorFinder` for each fenced table's
current generation. If the batch's version is over 250 ms after that generation's start, the parts are written there, with the same version.
The intents stay until that has succeeded. The margin covers the version lead, so that no batch which preceded the `TRUNCATE` returns.

A search that sees intents was not built: the only copy of an intent can be in the log of the killed node.

## Limits

[K431](K431-truncate-erases-unguarded-part.md) covers a part that is written between the truncation's search and its fences. The margin
of 250 ms has since been replaced by the [removal time](../removal-time.md).

## Cost

The catalog has no index by table id, so such a batch waits for a scan of all table descriptors. Concurrent batches of a loop share it.

## Evidence

It showed in 3 of 3 runs, for 2 or 3 of 10 batches each. None was partial in one run without the kill, or in one without the `TRUNCATE`.

The test passes with the fix.
