# K160: A lookup in a replaced block crashes the node

- **State:** fixed
- **Found by:** the regression test of K52
- **Test:** `tests/unit/storage/table_salvager_test.cc`

## Symptom

In one run, the node ended with a segmentation fault in `DataBlockHashIndex::Lookup` while it repaired a block.

## Cause

A salvage replaced a bad block with one that has no restart points. RocksDB 7.8 does not initialize the iterator of such a
block, and a point lookup then follows whatever pointer the stack holds. Lookups rarely reach a damaged range, but the first
version of the fix of K52 made one.

## Fix

The replacement has restart points and no entries. It must have the exact size of the bad block, so it is an LZ4 stream
whose lengths are chosen to fit. The repair reads by iterator, for blocks that 0.4 has replaced; a compaction removes those.

## Cost

None. The block is an ordinary one of the pinned table format.

## Evidence

`ReplacedBlockReadsAsEmpty` ended with a segmentation fault without the fix, and passes with it.
