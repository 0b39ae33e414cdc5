# F18: With the recommended Python settings, a paged SELECT omits and repeats pages

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_slow_pages_return_each_row_once`; the expected failure is `tests/integration/test_speculative_paging.py`

## Symptom

An index look-up whose first page took over 200 ms returned 5,000 rows twice and lacked 5,000 others, without an error, in 6 of 6 runs.

## Cause

The driver uses one `ResponseFuture` for all pages, and its `_set_result` accepts any attempt's answer at any time. A late first page replaces the page that is being
fetched, and its paging state. The manual recommended speculation for all reads, and no test ran its code.

## Fix

`read_rows` makes one request per page, and takes the rows and the paging state from the same answer. It alone marks a `SELECT` as idempotent.
The slow pages came from a look-up that read all shards for each page; it now estimates how many it needs (`QueryEngineTest.IndexLookupReadsFewMoreShardsThanFillItsPage`).
[Driver settings](../driver-settings.md) has the options and measurements.

## Cost

Applications must change their reads. One that keeps the old settings can still get a wrong result.
