# K244: A block that becomes readable again is discarded

- **State:** fixed
- **Found by:** a model reading the code
- **Test:** `tests/regression/damage/test_loss_acceptance.py::test_block_that_becomes_readable_again_loses_no_row`

## Symptom

One block failed its reads for 5 s on all replicas, and then became readable on one. Only `repair --accept-loss` made the range
serve again, and that lost the block's two rows (P12.1, P12.3).

## Cause

The salvage keeps the original file until the repair ends, but nothing read it.

## Fix

While a range has no intact copy, each node reads its kept files every 2 s, and once more before it accepts a loss. It merges
the readable records of that range into its store (`KeptFileReader`).

The range still awaits `--accept-loss`, as in [K127](K127-overlapping-damage.md), which now loses none of those rows.
It cannot serve unaided: a compaction of the salvaged copy may have dropped the RocksDB deletion that hid a record of the block,
so the merge can restore a purged row. After such a compaction the original file cannot be put back either.

## Cost

While a range is lost, a kept file with read errors is read in full every 2 s.

## Evidence

Both cases of the test failed without the fix, and pass with it.
