# K979: `stored_bytes` is wrong by a factor of 70 for data that compresses unevenly

- **State:** fixed, and then [reverted with its feature](../reverted-features.md)
- **Found by:** tests aimed at the new code, before its release
- **Test:** `test_size_is_right_when_parts_of_a_partition_compress_differently` in `tests/integration/test_usage.py`

## Symptom

40 MB whose first tenth was zeros were reported as 2,455 to 2,912 MB, and refused writes under a quota of 60 MB. With a random start and zeros after it, the report was 1.5 MB.

## Cause

The compression ratio of the first 64 KiB of a table's shard was applied to all of its file bytes.

## Fix

The range is divided into eight or more parts of equal file size, and each is sampled. A sample that compresses more than threefold is never extrapolated: the scan continues past it. So no part is overestimated by more than that factor.
