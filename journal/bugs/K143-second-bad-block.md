# K143: A second bad block of one table file is dropped without a repair

- **State:** fixed
- **Found by:** the model test of repair
- **Test:** `tests/unit/storage/table_salvager_test.cc`

## Symptom

The model test waited forever for a salvaged file to look intact. A unit test then damaged two adjacent blocks of one
file, one after the other. In some cases the second block was erased while its keys became no damaged range, so reads
would miss its rows (P12.4, P12.5). In others, intact rows counted as damaged, or the file never looked intact again.

## Cause

A salvage replaced a bad block with zeros and a restart count of zero, which RocksDB reads as empty. The survey parsed
the zeros as entries with empty keys if their number was a multiple of three, and otherwise as damage. An empty key then
became the bound of a lost range.

## Fix

A block without restart points has no entries, and a later salvage copies such blocks. The scrub restores rows that 0.4
has lost in this way.

## Cost

None. No format or protocol changes, so it holds before finalization.

## Evidence

`SecondBadBlockOfOneFileBecomesDamagedRange` failed without the fix, and passes with it. It was not run on real
processes.
