# F19: With the recommended Node.js settings, eachRow and stream repeat rows

- **State:** fixed in the recommended settings; applications must adopt them
- **Found by:** a tester (a model)
- **Test:** `tests/integration/test_recommended_settings.py::test_slow_pages_return_each_row_once`; the expected failure is `tests/integration/test_speculative_paging.py`

## Symptom

A result of 100,000 rows with pages above 200 ms was delivered as 135,000 to 164,419 rows, without an error.

## Cause

`OperationState.cancel` keeps its row callback, so the rows of a cancelled attempt reach the application. So do those of an attempt that timed out and was retried.

## Fix

Only `executeIdempotent` sets `isIdempotent`, and it calls `execute`, whose iterator is right. See [driver settings](../driver-settings.md).

## Cost

`eachRow` and `stream` fail with their coordinator. An application that keeps the old settings can still get repeated rows.
