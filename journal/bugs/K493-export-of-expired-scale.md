# K493: An export takes the scale of a decimal key from an expired write

- **State:** fixed
- **Found by:** a model tester
- **Test:** `tests/regression/recovery/test_export_of_expired_scale.py`

## Symptom

A row is inserted with the clustering key 1.50, and updated as 1.5 with a TTL. After the expiry, a read and a restored backup return
1.50. A restored export returns 1.5. The numeric value is the same.

## Cause

From the code: the export calls `ShardView::copy_page` with `now_micros = 0`, so `read_newest_scales` includes the expired cells.

## Fix

The scales are selected at the time of the export, as in a backup. The expired cells are still written, so a wrong wall clock on the exporting machine
can affect only a scale.
