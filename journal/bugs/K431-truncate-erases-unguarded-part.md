# K431: A stalled TRUNCATE erases a batch part that is written after its search

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `FencedPartTest.EntersTheGenerationOfATruncationThatHasYetToFence` in `tests/unit/batch/batch_writer_test.cc`

## Symptom

A logged batch for two tables starts after a stalled `TRUNCATE` of one, and is not acknowledged. Its parts are written after the
truncation's search and before its fences. The batch then exists only in the other table (BATCH.2).

## Cause

A batch that is recovered, or whose guards were refused, writes its parts without guards, so they pass the write block. The fix of
[K297](K297-truncate-splits-interrupted-batch.md) redirects only the parts that meet a fence.

## Fix

After writing parts without guards, `BatchWriter::commit_batch` looks up the successor of every store, and only then removes the intents.
The lookup awaits the outcome of a block. A block that begins later precedes a search that sees the parts.

## Cost

Each such batch with several tables takes one strong read per table. The first lookup of a table on an event loop scans all table
descriptors, after the parts are visible. Storing the guards in the intents would limit that to batches that meet a floor. It needs a new
format, because release 0.5 would take the refusal of a guarded part for a fence, and discard the part.

## Evidence

Shown in the unit test, not on a cluster.
